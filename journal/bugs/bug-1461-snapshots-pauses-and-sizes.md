# Bugs 1461 to 1465: snapshots, pauses, sizes and a guest's agent

**State:** fixed. An independent review found all but 1464, which the gate found.

| Bug | How it showed | The cause | The fix | Test |
| --- | --- | --- | --- | --- |
| 1461 | A transient domain lost all its snapshots and checkpoints in a stop and a start on its own host. | One snapshot could not follow to another host, so the ledger's copy had none, and such a domain boots from that copy even at home. | Its host keeps the records beside its definition. | `TestWhatASnapshotNeedsOfItsHostIsNotLost` |
| 1462 | A revert on the new host ended the guest, and failed. | The snapshot had a local CD that had since been ejected, and only writable files were checked. | A live move's destination must have each such file that the source has. A boot elsewhere does not wait for it. | the same |
| 1463 | A domain that was restored or reverted into a pause was listed as `stopped` for good. | Only libvirt's reason `user` counted as suspended. | QEMU's own state decides, if the domain has no job and no marker. | `TestAPausedDomainMovesThereAndBackAndNeverRuns` |
| 1464 | After a move, the guest's agent never answered again. | See below. | A domain with that agent is not [started early](../domain-pause.md). | `TestAMoveLeavesNoGuestFrozen` met it by chance. |
| 1465 | Memory that was plugged into a prepared domain blocked its rack's drain. | The record changes only while no move is open, and a prepared move stays open. | The source gives up a move of another size, and opens none. | `TestMemoryThatIsPluggedInMovesAndIsBooked` |

## Bug 1464

A client asked the agent for the time, again and again, from each commit on. With the early start, the agent fell silent in the third move. Without it, the agent answered after all of 14 moves.

**libvirt had connected to the agent twice.** In a later failure, `ss` showed libvirtd 9.0 with one connection that QEMU had accepted, and another in the socket's queue, with 10 kB unread. QEMU serves one client, and libvirt spoke on the other.

The rest is inferred. QEMU calls the port open only once the guest has run, and then sends an event. So Finish normally finds it closed, and the event's handler connects afterwards: a libvirtd that we froze at its connection had already run the guest and ended the job.
After an early start, both Finish and the handler find the port open, and both connect.

The cost is that such a domain has all of Finish in its pause again. **Waiting until libvirt has connected the agent does not win that back.** We built it, and the guest ran early in none of 14 moves.
A safe start must follow Finish's look at the port, and we found no sign of that outside libvirtd.
