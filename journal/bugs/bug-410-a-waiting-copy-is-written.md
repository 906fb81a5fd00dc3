# Bug 410: a guest resumes on a copy that another program has written

**State:** fixed. It was never in a release.

**Cause.** Both hosts verify a local disk's copy once, and a prepared copy may then wait for hours. [Bug 364](bug-364-a-replaced-copy-arrives.md)'s check notices a file that is replaced meanwhile.
It did not notice a write in place, as `rsync --inplace` or `cp` makes when it restores a directory.

| Option | Verdict |
| --- | --- |
| Read the copy again when the drain begins. | Considered. A prepared drain would take as long as reading the disk. |
| fanotify, which names the process of each write | Considered. It would leave no gap, but it needs more of the kernel and of the agent's sandbox. |
| **Note each file's time of modification after a round. Compare it before the next round writes, and before the disk arrives.** | Chosen. It costs two `stat` calls for each file and round. |

A difference ends the attempt, and the next attempt compares all blocks. Ferry cannot tell a write during one of its own rounds from its own, nor see a drive that changes data by itself.

**Test.** `TestACopyThatAnotherProgramHasWrittenNeverArrives`.
