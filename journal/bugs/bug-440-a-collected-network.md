# Bug 440: the comparison with QEMU cut QEMU's network

**Fixed.** About one in ten of QEMU's trials in `ferry bench qemu` never moved its guest, or hung for three minutes whatever `--limit` said.

A trial built its hosts and switches, and then kept no reference to them. Go's collector closed their files, which ended the switches and freed their namespaces.
If that happened before the guest's first answer, the client waited for as long as a boot may take. If it happened later, QEMU's migration lost its path. The trial now keeps its hosts until it ends.

**Our wrong guess** was a deadlock in QEMU's multifd under TLS, since we had seen it only there. In a trial that hung, neither QEMU had a migration thread, all three switches had exited, and the client had no interface.

Every trial now collects its garbage before the moves. So `TestTheComparisonWithQEMURuns` fails every time if the hosts are not kept.

**Earlier results in which QEMU or `virsh` did not move a guest may be this bug's.** A trial in which the guest moved and answered afterwards was not affected.
