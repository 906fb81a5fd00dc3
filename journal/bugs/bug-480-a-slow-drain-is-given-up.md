# Bug 480: a rollout cancels a drain that is copying a large disk

Fixed. An independent test found that a rollout gave up a healthy drain after 60 s, while a stopped VM's disk needed 80 s.

The rollout counted only finished moves as progress. It now also counts a rise in the drain's share done, and any copy of a stopped VM's disks. Its estimate includes those disks.

Counting bytes sent was rejected, because a move that fails again and again sends bytes for ever. The share done never falls, and ends at 1.

**Test.** `TestASlowDrainIsGivenUpOnlyIfItStandsStill`.
