# Bug 801: a reboot stops a domain that cannot start again

Fixed. An independent review of the promises found it.

**How it showed.** `ferry vm reboot` left a domain off if its CD had been deleted, or if the source of its last move had died before it confirmed that it had given the local disk up. If the disk itself had been unlinked, the reboot destroyed it.

**Cause.** A domain's files were checked only if it was to change hosts, and its label never.

**Fix.** The check of [bug 800](bug-800-a-restart-boots-a-replaced-image.md) also fails if the next boot lacks its kernel, or a disk that is not optional. If the label is `arrived`, it waits for the source until the disks count as stranded.

**Cost.** A reboot just after such a move can wait for 20 s before it is refused.

**The host's other dependencies.** A domain that is to stay now gets a destination's lookups on its own host (`CheckNextBootHere`): bridges, networks, filters, secrets, huge pages, files and directories.
The whole admission was considered. It applies `domains-may-use`, which would refuse a host's own domains.

**What is left.** Only a boot shows whether QEMU accepts a definition, or a device that is passed through. A domain that reboots onto another host is not checked for what both hosts lack.

**Tests.** `TestADomainIsLeftRunningIfItsHostLacksWhatItsNextBootNeeds` has a bridge and a directory. `TestADomainThatCouldNotBootAgainIsLeftRunning` has the missing CD and the unlinked disk. The stranded disk was checked only with the review's script, once.
