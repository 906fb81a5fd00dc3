# Bug 761: a stopped transient domain with a local disk cannot start

**Fixed.** An independent review of stops and boots found it.

**How it showed.** `ferry vm stop` succeeded, and `ferry vm start` asked for `--new-disk`.

**Cause.** libvirt forgets a transient domain when it ends, so even its own host boots it from the ledger's copy. Since [bug 321](bug-321-an-unseen-snapshot.md), that takes a log of images, which only a domain on shared storage got.

**Fix.** A transient domain that cannot have a shared log gets a local one: beside its image, or else in `/var/lib/libvirt/qemu`. A stop first saves the definition, as a reboot does.
Waiving the check on the domain's own host would have been shorter, but would boot the old image after a pivot that no agent saw.

The test then failed in one run of five, because the log was gone after `virsh destroy`. An agent that describes a domain just as it ends could delete the log in two ways:
it took libvirt's "no such domain" for a domain that can have no log, and a QEMU that had exited for one that logs elsewhere. Both now leave the log alone. With four stops around each `virsh destroy`, 47 of 56 starts were refused before that, and none of 59 after.

**Cost.** Two small files, and libvirt's taint `custom-monitor`. A stop waits up to 5 s for the definition.
A transient domain that ended under an agent of 8d6a4501 has no log, and needs `--new-disk` once. On a file system without `chattr +S`, a power cut can take the log's last entry.

**Test.** `TestATransientDomainWithALocalDiskStartsAgain` failed without the fix. The review's script passes with it. No test covers a transient domain on a block device.
