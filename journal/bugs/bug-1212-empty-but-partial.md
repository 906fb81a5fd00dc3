# Bug 1212: a drain that has emptied its host ends `partial`

**Fixed.** An independent review of grey failures found it. It was also seed 5000002821 of the simulation.

**Cause.** A move that only made room counted against its drain unless it was committed or aborted. With a silent source it was `unknown`, and the drain also waited for it until the deadline.

**Fix.** Such a move counts only if its VM is `lost` or `in-doubt`, since a drain that has harmed a VM must not exit 0. An `unknown` one is named, and is given up 10 s after the drain's own moves have ended.

**Test.** `TestAMoveThatMadeRoomCountsAgainstADrainOnlyIfItsVMIsHarmed`.
