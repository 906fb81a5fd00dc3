# Every pause ends, and in time

**Decision.** A destination that gives its copy up keeps that copy until the ledger shows the move as ended. The exploration proves that a pause
can end by the link alone, and by the store alone. Deadlines cross the link as instants on the sender's clock, never as durations.

## A VM stayed paused with both hosts and the store healthy

A review killed the store for 5 s at `paused`, and cut the link for good at `transferred`. The source had let go. The destination destroyed its
copy and tried once to abort the move in the ledger, while the store was away. Nobody ever told the source.

The exploration had a check for this: every state must be able to reach one at rest. It passed, for three reasons.

1. **The way out could use anything.** A cut was modelled only as lost messages, so the link always worked again in the end.
2. **It could use an operator** after any restart of an agent that had discarded a copy.
3. **An answer from the store could not be lost.** A host that had asked once could see the record for ever after. The source's flag was even
   left over from staging, so it saw the record without asking.

Each step of a history now says what it needs: the link, the store, an operator, or a broken link. There are four goals (`liveness_test.go`).

| From every state | Without | Excused after |
| --- | --- | --- |
| the move can end | faults | nothing |
| the VM can run again | an operator | a power loss; an agent's restart together with a wipe or restore |
| the VM can run again | the link | a power loss; a wipe or restore |
| the VM can run again | the store | a power loss; the destination's agent restarting after it has discarded its copy |

The first history that the old code failed was another member of the class, which nobody had reported. The destination destroys its copy, its agent
restarts, and the one swap is lost: only an operator could then resume the VM. A third was found by reading. A restarted agent that heard from the
source before it had read the ledger never tried the swap at all.

We found the third flaw of the model only because a planted bug, "never ask again", began to fail with the wrong message.

**Options.** Repeating the swap in the background would have cured the reported case, but not the restart. Writing a note to the host's disk would
have made a promise depend on that disk. So the copy itself is the note. An uncommitted copy never runs, under this agent or the next, so the destination
can say `discarded` at once, and destroy the copy only when the ledger has ended the move. The price is memory that stays booked while the store is away, when no
other move could begin anyway.

## Silence exceeded the policy by the destination's delay

`paused` said how long to wait for `released`, and the destination started that timer when it read the message. One that was frozen for just under the
source's watchdog still answered in time, and then waited its whole 0.6 of `max_silence` before declining: 1,162 ms of 1 s, and 52 ms of 50.

The class is a duration that is counted from when it is read. It had three members: this one, the time between computing the duration and sending it, and a move's
deadline in a grant. Wall clocks would have made silence depend on NTP. Having the source refuse to let go after a slow answer would have called off
pauses that were going to succeed. So every frame now carries its sender's monotonic clock, and the reader keeps the bound given by the quickest frame
(`system/peerclock`). A due time is then late by the path's shortest delay, and by nothing else.

## An agent forgot moves that were under way

The table of recent moves dropped the oldest of 1,024, and a prepared move is soon the oldest. It could then be neither granted nor cancelled. A move now
enters the queue for forgetting only when its goroutine has ended.
