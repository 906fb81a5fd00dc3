# Bug 1480: virsh confirms an edit that a move then drops

**State:** fixed for every client that comes through [the door](../door.md). These were the rests of bugs [507](bug-507-edits-during-a-stopped-move.md), [630](bug-630-an-edit-races-with-the-definition.md) and [730](bug-730-a-snapshot-that-waited-is-not-saved.md).

| When | What was lost | Fix |
| --- | --- | --- |
| A destination has the definition, but libvirt has no job yet, or has ended it for an abort. | Any edit, with the copy. | After libvirt has answered, the door looks whether the guest has arrived. If not, it answers that the change may not last. |
| A transient domain is defined on its source after the release. | The definition stayed behind. | The door holds the call until the pause has ended, and refuses it if the guest has left. |
| A stopped domain's disks leave while its host's libvirtd is down. | The autostart flags since the offer. | The agent reads the flags from their links, and the door refuses later changes until the domain is undefined. |

**Considered.** The keeper could bar changes until its job is open. That leaves the call which has waited for the job, and gets it just as an abort ends it.
Holding each call on a destination until the move has ended would make `virsh define` wait 30 s for an error that it gets at once today.
A look after the answer covers all of those instants, and needs no lock. Its price is an error for a change that may last after all, and repeating that is harmless.

**Tests.** `TestNoConfirmedEditGoesWithACopyThatIsDropped` failed in both of its cases without the fix, and `TestAStoppedDomainsFlagLeavesAHostWhoseLibvirtIsDown` did too.
