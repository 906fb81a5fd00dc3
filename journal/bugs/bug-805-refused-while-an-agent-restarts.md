# Bug 805: a drain is refused while the agent of a guest with a local disk restarts

Fixed. An independent review of the promises found it.

**How it showed.** A drain was ordered while its source's agent was away for 4 s. It was refused whole, because no other host had the guest's disk.

**Cause.** Only the source knows which files a move takes along. Without its answer, destinations were asked as if it would send none, and their objections were final.

**Fix.** While the source has not described the guest, an objection that names the guest's disk does not count (`mayBeSent`). The drain waits for the source,
as it does for a domain, and the move makes the same check. Other objections count, as do all objections to a restart.

A dry run first waits for such a source, until that has been silent for 10 s (`TestADryRunWaitsForAnAgentThatRestartsToCheckItsGuestsDisk`). A real order now does too, for at most a quarter of its window.

**Cost.** A host that has just died delays a drain by up to 10 s. A plan that is made without the source knows nothing of the disk. Its estimate leaves the copy out, and only the move finds that a destination lacks a shared disk, or room for a local one.

**Test.** `TestADiskIsNotMissingUntilItsSourceHasSaidWhatItSends` failed without the fix, and passed 20 times under load with it. `TestADrainChecksAGuestsDiskAlthoughItsAgentRestarts` was marked to fail until real orders waited.

[Bug 864](bug-864-a-stopped-guest-with-a-large-mtu.md) was the same mistake for stopped guests.
