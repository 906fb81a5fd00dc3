# Bug 564: a guest that powers off beside a full disk is `lost`

Fixed for Ferry's own guests. An independent review of the core found it. The VM stayed `lost` after there was room again, and a drain left it on the closed host.

**The cause.** A keeper tells the agent of a shutdown only by a note on the host's disk, and gave up if it could not write that.

**The fix.** The keeper then writes the note in its run directory, which is in memory, and the agent looks in both places (`vm/keeper/stops.go`). Putting the fact in the keeper's last reply would have needed a live agent.

**A second fix.** Such a note does not outlast a reboot of the host, and a domain's keeper had none. So each launch now sets aside two empty files with allocated blocks for each of the host's VMs, and either kind of keeper fills one if the disk is full (`vm/keeper/stopnotes.go`).
One file of ballast was considered, but whatever fills the disk could take the room that it frees. `TestShutdownsThatAreNotedOnAFullDiskOutlastAPowerCut` fills a real drive, and cuts its power.

**What is left.** The VM is still `lost` after such a reboot if the disk has failed, was full at the launch, or copies on write. An older keeper behaves as before, until its VM moves. No whole domain was tried on a full disk.

**The test** is `agent.TestAGuestThatShutsDownBesideAFullDiskIsNotLost`. It passed 20 times under load. For it, the agent's test rig now has separate directories for the disk and for keepers.
