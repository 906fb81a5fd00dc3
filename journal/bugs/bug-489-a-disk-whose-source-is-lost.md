# Bug 489: a VM cannot move on, and is not told why

**State:** fixed. An independent review found it, and it was never in a release.

**How it showed.** A source was lost or wiped just after its VM had resumed elsewhere with its local disks. The VM ran, but its label stayed `arrived`.
The next drain refused a guest because its disk was "not on shared storage", and tried a domain until the deadline.

| Option | Verdict |
| --- | --- |
| Make the label `live` once the ledger has settled the move. | Considered. [The rule](../local-disks.md#the-rule) never relies on the ledger, because a restore can undo an operator's `--lose-writes`. |
| **Refuse the move at once, and name the host and `ferry recover VM --lose-writes HOST`.** | Chosen. That command loses nothing here, since the lost host wrote nothing after the pause. |

For its first 20 s such a label is no obstacle, and a move waits for it, because a source's agent may only be restarting.

**Test.** `TestAVMWhoseDisksSourceIsWipedIsToldHowToMoveOn`.
