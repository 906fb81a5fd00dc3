# The handover: who may run the VM

## The problem

Two hosts cannot agree on a last message. Whichever side acts on silence either runs the VM twice or leaves it with
nobody. And the answer has to come within `max_silence`, while a store that has lost its leader is away for most of a
second.

## What was built

The source lets go (its gate goes from `paused` to `released`), the destination swaps the ledger, and a source that
hears nothing tries two ways out at once: its own swap, and asking the destination to destroy its copy. The comment on
package `handover` draws the exchange. Four things came out simpler or different than first planned.

**One rule for a running copy.** The plan had five separate steps: settle, abort, reclaim after a late commit, adopt
after a restart, and repair after a restore. They are all "a copy runs here, so make the ledger say so", which is
`handover.Claim`. The source's and destination's machines now end at the moment a gate opens, and an agent that restarts
needs no record of what it was doing.

**Swaps compare the record's value, not its revision.** A restored store issues the same revisions again. A value holds
the move's random id and the sequence, so it never recurs.

**Facts survive a restore; "open" does not.** A restored record that says *committed* or *aborted* is true, since it did
happen. Only *open* may be hiding something. So a new incarnation forbids only the two swaps out of *open*, and the
two hosts decide between themselves.

**Seeing *committed* is not yet a reason to redirect.** The source's recall may be about to win, and the waiting packets
would go to a copy that is then destroyed. It waits for one more retry, 4 ms, and from then on tells the destination
"yours" in place of "recall".

## The timers

None is needed for safety. The keeper's watchdog resumes a VM that has not been released after half of `max_silence`.
That only calls the pause off: the move stays open and tries again, so a late pause costs one pass and not the whole
copy. A source that has let go starts to take the VM back at 0.6 of `max_silence`.

## The exploration

`go test ./internal/move/handover` visits every state of the real `Source`, `Destination` and `Claim` on two hosts.
Words and swaps may be lost, late or repeated, answers from the store may be overtaken, timeouts come at any time, and
an agent may die between any two actions. It checks one running copy, no rollback, no loss, rising sequences, and that
from every state the move can end with no further fault. It needs an operator only after a fault that destroyed
knowledge.

| Bounds | States |
| --- | --- |
| three moves; one restart or power loss | 948,382 |
| two moves; one of those, or a wipe or restore of the store | 599,567 |
| one move; any two | 1,041,415 |

It found two bugs that no run had shown, both needing two faults.

1. A recovered copy resumed under its old label. If its agent then restarted, it advertised sequence 1 after the dead
   destination had advertised 2. The copy now takes the recovery's sequence as its gate opens.
2. After a wipe, a source puts its move back into the store so that an operator can find it. It did so only on *news*
   from the store, so one lost swap left the VM beyond `ferry recover` for ever.

The first model could not have found the second. It kept every message deliverable for ever, which is right for safety
and too kind for progress. It now has a step that loses all that is in flight. It also had 6.4 million states for three
moves, most of them orders of sends, which are the same as late messages.

One thing it showed is not a bug: a destination's *settled* can land after its power has gone, and the source then
deletes the last copy. That is a host dying while it owns the VM.
