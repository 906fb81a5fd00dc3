# A late handover costs one pause

**Decision.** The pauses of a move are numbered, and a destination that runs out of time *declines* one pause instead of destroying
its copy. The source resumes the VM, sends what has changed, and pauses it again within the same move.

## The problem

Once the source had said `paused`, any delay ended the move. At half of `max_silence` the source took the VM back, and at 0.6 the
destination destroyed its copy. Both are right for the VM, but the next attempt began with an empty copy. On separate machines 113 of 1,320
attempts ended that way. `scenarios/late-handover.yaml` freezes each destination for 60 ms at the pause, and took 2.11 times its wire bound.
A copy that was prepared hours ahead would be lost to one such delay.

## Two designs

Only the first was built. The second was weighed on paper.

| | Numbered pauses in one move | A new move that reuses the aborted one's memory |
| --- | --- | --- |
| The handover's state machines | change, and must be explored again | stay as they are |
| A host or link that is slow for up to 1.5 s | costs one pause | costs a new move: two ledger writes, a permit, a keeper and new connections |
| A reset connection, or a longer stall | still costs the whole copy | would cost only the pages in flight, once both sides had compared their hashes |
| Needs the store and a controller to go on | no | yes |
| Memory at the destination | always belongs to an open move | would for a time belong to no move, so the ledger would not show it |
| The controller | is unchanged | must choose the same destination, though it has just failed |

We chose numbered pauses. The late attempts that we had seen were delays within a pause, which they cover with no new state
outside a move. **A connection that is reset, or silent for 1.5 s during a drain, still lost the copy.** The second design was [built later](spares.md), beside the first.

## What makes it safe

- **Every word about a pause carries its number**, and is ignored in any other pause. The danger is a `released` from the first pause that
  arrives in the second, while the source may still resume the VM.
- **`declined` is proof for the source, as `destroyed` is.** It is a promise never to commit that pause.
- **The promise is kept in the agent's memory only**, so that declining waits for no keeper. A restarted agent therefore never commits a
  copy that it finds uncommitted. Before, it did so if it heard `released`.
- **The ledger carries `declined` too.** A source that has let go must get its VM back when the link is cut, and used to get it through the
  destination's abort in the ledger. Keeping that abort was the first idea, and would have needed no change to the store. But a destination
  cannot tell a cut link from a slow source, so every slow source would still have lost its copy. The record of an open move now holds the number
  of the declined pause, which only the destination may raise. The write is repeated until it lands, as the abort now is too ([every pause ends](every-pause-ends.md)).
- **The source sends no page until the destination says `ready`**, because a copy that has been checked takes none.

## QEMU loads device state once

A second `migrate-incoming` is refused. We weighed three ways around that.

- Load the devices only after the release. The pause would be no longer, but the time in which a dying destination leaves the VM in doubt would
  grow from about a millisecond by the whole load.
- Load again with `xen-load-devices-state`. Without a reset, state that the second stream leaves out would stay as the first left it. We did not try it.
- **Start another QEMU on the same memory**, which the keeper now does. It maps the pages that are already there with `UFFDIO_CONTINUE`.
  The destination then hashes the whole memory again, since the digest would not show what the first QEMU wrote while it loaded.

A check that is called off before it reaches the devices skips them, so a destination that was frozen usually keeps its QEMU.

## Results

These runs were on a busy machine. The figure from before is from an earlier run.

| | before | after |
| --- | --- | --- |
| `late-handover`: times the wire bound | 2.11 | 1.22, 1.24, 1.17, 1.18, 1.16 |
| requests lost; worst silence | | none in any run; 27 ms |
| a Linux guest with a disk, late in six ways: bytes on the wire, over its non-zero memory of 96 MiB, in one run | | 1.13 to 1.15 |

The wait after a late pause now doubles each time, so that the five pauses of a move span 0.75 s and not 0.2. A move whose copy took over
5 s used to spend a round trip of every pause waiting for its last pages to land, only so that lateness would show before `paused`. That rule is gone.

Reports used to show only a move's last pause, so the first run said that the worst VM was silent for 5.9 ms, where its clients
saw 26. They now also give the longest pause that was called off.

A soak of 1,072 moves under 138 faults found no violation.

Reading the code afterwards found two faults, both from a move outliving its pause. Each was first shown by a test. A move ignored a cancellation
that came during its handover, which had been right while a handover always ended the move. The controller cancels only once, so a cancelled move went on to its
next pause and moved the VM. And the answers to a source's repeated words could fill its link's queue, which it reads only in a handover. The link then stopped
noticing that the destination had gone. A move now remembers its cancellation, and a link drops a word that is still waiting in its queue.

## The exploration

| Bounds | States |
| --- | --- |
| one move with two pauses; one restart, power loss, or wipe or restore of the store | 729,213 |
| one move with three pauses | 210,207 |
| two moves, one of them with two pauses | 146,424 |

It found no fault in the design. Five more planted bugs show that it could: committing on an earlier pause's `released`, resuming on an earlier
pause's `declined` (heard, or read in the ledger), pausing again before `ready`, and forgetting a declined pause in a restart.

Late pauses at first tripled the older explorations, which already took 57 s on the busy machine. So those now end a move at its first late pause, as
they did before. Losing all messages in flight is now a history's last fault, since a loss matters only to whether a move can end. That cut the older
explorations to a third, and with the state machines' transitions remembered, all six take 20 s.
