# Bug 674: under load, retries over a path that flaps add nothing

Fixed. The gate showed it once: `TestADrainFinishesOverAPathThatFlaps` stayed at 46%, and its drain ended `partial`.

**How it showed.** We played that scenario with two labs on two busy cores. Two runs of four failed, and the others took five and six attempts. With more labs than that, all six that reported failed.

**Cause.** There were three.

1. A cut of 1.5 s ended an attempt. Each retry then had to start a hypervisor and compare both memories before the next cut, which under load left it little time or none. A large VM's comparison alone could outlast the window.
2. A retry that sent almost nothing was not excused, so its destination was blamed, and the copy there was dropped.
3. The rule against crawling could see the cut first. It weighed only what that attempt had sent, and cancelled it.

**Fix.** A move that adds to an earlier copy rides out a cut of up to 8 s, until its hot passes. Its source does not call it too slow meanwhile, and the controller lets it crawl for that long.
Once a path has been seen to flap, an empty retry is excused too, four times at most. Four runs on the same crowded cores then took two attempts each.

**Cost.** Such a retry finds a frozen destination after 8 s, and not 1.5 s. An agent of the last release keeps its 1.5 s. A machine that cannot even stage a copy between two cuts still makes no progress.

**Tests.** `TestALinkRidesOutACutOnlyWhileItIsToldTo`, and two cases of `TestStories`. The lab test is unchanged.
