# Bug 869: a reboot boots an old definition's image

**Fixed,** in the end by [one rule for every boot](../one-rule-for-boots.md), which has replaced both fixes below. Independent reviews of disks and domains found it, and then the gap in its first fix.

**How it showed.** After a snapshot, an operator defined the earlier XML again. A reboot then booted the base, without the overlay's writes.

**The first fix** refuses the reboot if the next boot has a disk's base in that disk's place. A `<transient/>` disk is exempt, since its overlay is meant to be dropped.
That check came only before the shutdown, so an old definition that was made during the shutdown still booted the base.

**The second fix** checks again once the guest is off, before anything is copied or booted. By then libvirt has forgotten which images the guest had.

| Option | Result |
| --- | --- |
| Go by the images of the first check | Considered. It misses a snapshot during the shutdown, and keeps a domain off after a sound block commit. |
| Compare the files' times | Considered. A block device has none, and an aborted commit writes the base too. |
| **Have libvirt's hook note the running definition as the domain ends** | Chosen. |

The next boot must name neither a base of a disk's last image, nor the image that the disk had at the first check. Otherwise the domain stays stopped, and the command names both images.
A last image that has been deleted is passed over. `ferry vm start` makes no such check, since editing a stopped domain is ordinary work.

**Cost.** The hook reads a definition whenever a domain ends. With the hook of 8d6a4501, the check goes by the images of the first check.

**What those left.** An old definition still booted if it names the image from before a block copy that had ended before the reboot began. That looks the same as an edit that swaps a disk on purpose.

**Tests.** `TestARebootKeepsTheWritesOfABackupsOverlay` covers the first fix. Each of the three cases of `TestNoRebootBootsAnOldDefinitionThatWasMadeDuringItsShutdown` failed without the second.

An independent review of the second fix found that a repeated `ferry vm reboot` boots the base, since the domain is stopped by then. `TestARebootThatIsRepeatedBootsNoOldDefinition` covers that.
