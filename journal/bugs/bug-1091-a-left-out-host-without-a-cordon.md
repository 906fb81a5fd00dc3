# Bug 1091: a rollout sets no cordon on a host whose rack has one

**Fixed.** An independent review of overlapping fleet orders found it.

**How it showed.** Rack r0 was cordoned before a rollout, and r0h1 did not reboot in time. The rollout said that r0h1 "has been cordoned".
`ferry uncordon r0` then opened that host with the others. It took VMs, and its late reboot killed them.

**Cause.** The rollout cordoned a host that it left out only if the host had no cordon at all. But uncordoning a rack lifts the rack's cordon,
and also a cordon from before holds had owners.

**Fix.** The rollout sets its cordon unless the host has one that names it and has an owner.

**Cost.** Such a host needs `ferry uncordon HOST`, as any other that a rollout leaves out.

**Test.** `TestAHostThatIsLeftOutStaysClosedWhenItsRackIsUncordoned`, which failed without the fix for both kinds of cordon.
