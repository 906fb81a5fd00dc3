# Bug 892: a drain that may restart its VM is refused beside an empty host

**Fixed.** An independent review of the fixes to the controller found it.

**How it showed.** The only host that was fast enough was full, and a slower one was empty. `--if-stuck restart` was refused for lack of room.

**Cause.** Only a blocker of speed or compatibility led to a restart.

**Fix.** So does a lack of room, if a host that is too slow has some. Without `--if-stuck restart`, the refusal says that only fast hosts count.

**Cost.** Such a VM is restarted, as the dry run says.

**Test.** `TestADrainThatIsAdmittedWithoutItsOnlyLiveDestinationWaitsForIt`, which failed without the fix.
