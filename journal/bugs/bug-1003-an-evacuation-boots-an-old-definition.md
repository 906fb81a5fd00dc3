# Bug 1003: an evacuation boots an old definition's image

**Fixed,** in the end by [one rule for every boot](../one-rule-for-boots.md), which has replaced the fix below. An independent review of disks and domains found it.

**How it showed.** After a snapshot, an operator defined the earlier XML again. The host died, and its evacuation booted the base without the overlay's writes.

**Cause.** Only a reboot compared the next boot's images with the running guest's ([bug 869](bug-869-an-old-definition.md)).

**Fix.** Each save of a running domain's definition makes that comparison, and stores the result. A dead host's domain then stays off, and the refusal names both images. `--new-disk` boots it all the same.

**Cost.** One more call to libvirt in each save.

**What that left.** As in bug 869, an XML from before a block copy looks like a disk that was swapped on purpose, and still booted.

**Test.** `TestAnEvacuationGoesByTheImagesThatADomainHadLast` failed without the fix.

An independent review of the fix found that the save after a domain's end drops the comparison's result. `TestNoEvacuationBootsTheOldDefinitionOfADomainThatCrashed` covers that.
