# Bug 564: a guest that powers off beside a full disk is `lost`

Fixed for Ferry's own guests. An independent review of the core found it. The VM stayed `lost` after there was room again, and a drain left it on the closed host.

**The cause.** A keeper tells the agent of a shutdown only by a note on the host's disk, and gave up if it could not write that.

**The fix.** The keeper then writes the note in its run directory, which is in memory, and the agent looks in both places (`vm/keeper/stops.go`). Putting the fact in the keeper's last reply would have needed a live agent.

**What is left.** Such a note does not outlast a reboot of the host, so the VM is still `lost` if that comes before the ledger has been told. A keeper of 8d6a4501 behaves as before, until its VM moves. The keeper of a domain is unchanged, and was not tried on a full disk.

**The test** is `agent.TestAGuestThatShutsDownBesideAFullDiskIsNotLost`. It passed 20 times under load. For it, the agent's test rig now has separate directories for the disk and for keepers.
