# The handover: who may run the VM

**Decision.** The source and the destination pass ownership of a paused VM directly between them, and write the ledger
afterwards. Compared with committing in the ledger during the pause, that nearly halves the downtime, and a store failure no
longer affects the pause.

## The problem

Two hosts can never both be sure that their last message arrived. If either side acts when it hears nothing, the VM may run twice, or run
nowhere. The answer must also come within `max_silence`, yet a store that has lost its leader is unavailable for half a second.

In this entry a *swap* is a compare-and-swap of the VM's record in the ledger. The destination is *whole* when it holds every
byte of the VM. The source *lets go*, or *releases* the VM, when it gives up its own right to resume it.

## Two designs, both built

**Through the ledger** (as in the baseline, 459ba98; last in aa0e544). The source sends the last pages and lets go at once.
The destination swaps the ledger from *open* to *committed*, and only then resumes. A source that hears nothing tries to
abort the move with a swap of its own, and also asks the destination to destroy its copy. If the commit lands after all, the
source takes the VM back at a higher sequence.

**Direct** (0bd577e, and since). The destination says that it is whole, the source lets go, and the destination notes
that in its keeper and resumes. The ledger is written afterwards. A destination that hears no release destroys its copy
and says so, both directly and through the ledger. The comment on package `handover` draws the exchange.

Without faults, we made three alternating runs of `rack-slice`, with three eighths of the memory and no extra endpoints, on
24 cores of an otherwise quiet machine. Silences are in ms.

| | p50 | p99 | worst | the control's worst |
| --- | --- | --- | --- | --- |
| through the ledger | 8.8, 8.6, 9.0 | 19.0, 15.5, 17.1 | 20.0, 23.8, 19.0 | 3.4, 3.2, 6.2 |
| direct | **4.9, 5.2, 4.6** | **10.6**, 24.9, **9.9** | **10.9**, 32.6, **10.5** | 9.6, 21.1, 7.0 |

With faults, we made one run of each file in `scenarios/faults/`, which injects its fault twenty times. No request was lost.
The table gives the worst silence, in ms.

| | the destination dies at `transferred` | the source's agent freezes at `paused` | the store's leader dies at `paused` |
| --- | --- | --- | --- |
| through the ledger | 35.8 | 33.3 | 44.1, and all 20 moves were taken back and copied again |
| direct | 26.2 | 26.3 | 6.8, and none was |

On [separate machines](separate-machines.md), a store leader with a slow disk made every commit late, so that every move
was paused and taken back for 25 s. That cannot happen with the direct handover.

**Why direct won.** It nearly halves the silence, is no worse under any of those faults, and is smaller: the ledger has
one state fewer, and nothing is ever taken back from it.

**The wrong guess** was that a direct handover must leave the VM in doubt when the destination dies with every byte in hand.
That is so only if the source lets go without first hearing from the destination. One more round trip, for the destination to
say that it is whole, costs far less than a swap, and until then the keeper's watchdog resumes the VM without needing
anybody's permission.

**What it costs.**

- Both designs have an instant at which the destination's death leaves the source unable to know. Through the ledger,
  it began when the swap was sent, 2 to 4 ms before the resume. Now it begins when *whole* is sent, about 1 ms before.
  But a source could then see from the ledger that the commit had *not* happened, and now it cannot: a destination that
  dies in that round trip without having committed leaves the VM in doubt all the same. The judge counts that as a commit.
- While the store is away, moves that are under way finish but cannot settle. A destination that loses power then leaves
  its VM in doubt, for a window as long as the outage.
- Ownership passes in two keepers' memory, and not on a disk. It survives the loss of both agents, the source's power
  and the whole store. It does not survive the destination's loss of power, but neither does the destination's copy.

## What both have in common

**One rule for a running copy.** The plan had separate steps to settle, to abort, to adopt after a restart and to repair
after a restore. They are all "a copy runs here, so make the ledger say so", which is `handover.Claim`. An agent that
restarts needs no record of what it was doing.

**Swaps compare the record's value, not its revision.** A restored store issues the same revisions again. A value holds
the move's random id and the sequence, so it never recurs.

**A restored record can still be trusted about the past.** A restored record that says *settled* or *aborted* is true, since
it did happen. Only *open* may be hiding something, and nobody resumes a VM on *open*.

**No timer is needed for safety.** The watchdog resumes a VM that has not been released after half of `max_silence`. If
the last pages were not yet sent, that only calls the pause off, and costs one pass. At 0.6 of `max_silence` the
destination stops waiting for the release, and the source starts asking the ledger.

## The exploration

`go test ./internal/move/handover` visits every state of the real `Source`, `Destination` and `Claim` on two hosts. Messages
and swaps may be lost, late or repeated, answers from the store may be overtaken, timeouts come at any time, and an agent may
die between any two actions. It checks one running copy, no rollback, no loss, rising sequences, and that from every state
the move can end with no further fault. A move may need an operator only after a fault that made its outcome unknowable. Four
planted bugs show that it can fail.

| Bounds | States |
| --- | --- |
| three moves; one restart, power loss, or wipe or restore of the store | 588,941 |
| one move; any two of those | 304,317 |

On the first design it found two bugs that no run had shown, both needing two faults.

1. A recovered copy resumed under its old sequence. If its agent then restarted, it advertised sequence 1 after the dead
   destination had advertised 2. The copy now takes the recovery's sequence as its gate opens.
2. After a wipe, a source puts its move back into the store so that an operator can find it. It did so only when the store
   reported a change, so after one lost swap `ferry recover` could never find the VM.

The first model could not have found the second. It kept every message deliverable for ever, which is right for safety
but too generous for checking progress. It now has a step that loses all that is in flight.

The test explores the state machines, but not the agent around them. [The audit](audit.md) found, by reading, a way for the
agent to run two copies: a retry while opening a move could leave an abort in flight.

One thing it showed is not a bug: a destination's *settled* can land after its power has gone, and the source then
deletes the last copy. That is a host dying while it owns the VM.

## Since then

A destination that hears no release now keeps its copy, and the pause is tried again. See [a late handover](late-handover.md).
