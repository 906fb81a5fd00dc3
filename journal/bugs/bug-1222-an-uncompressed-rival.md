# Bug 1222: only Ferry had compression in the comparison with virsh

**Found by** an independent study of what a move sends. With multifd, zstd and TLS, QEMU 10 sent 6% less than Ferry on real guests.

**Cause.** `ferry bench domains` gave virsh four streams and TLS, and nothing else. On a link that is the limit, the published ratio was therefore mostly compression against none.

**Fix.** virsh gets zstd at level 1, and `ferry bench qemu` has that tuning too. libvirt offers zstd from 9.4, so on Debian 12 the benchmark refuses unless it is given `--uncompressed`.
Falling back silently would have brought the unfair figure back.

**What it showed.** One run on QEMU 10, on a machine with a load of about 10: virsh took 2.78 s and sent 330 MiB, and Ferry took 3.76 s and sent 482 MiB. Without zstd, virsh had taken 4.6 s or more.
So the published lead was gone. The contenders move the guest at different ages, Ferry first, so the bytes do not compare exactly.

**What is left.** `ferry bench local-disks` still has no compression for virsh, because QEMU's mirror of a disk has none.
