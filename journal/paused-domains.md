# A paused domain moves, and stays paused

It takes the same path as a running one, with its run state in the offer. No step of Ferry's resumes it, so Ferry makes its disks active in another way.

## The problem

A domain that its owner had suspended kept a whole rack from being drained, although `virsh migrate` moves it (bug 1237).

## What differs from a running guest

- **The run state is a premise.** The offer has it, the check before the stream compares it, and the stream's own record of it must agree before the migration may complete. A resume ends the attempt.
- **QEMU needs no leave to stop a guest that is stopped,** so the relay holds it as it does QEMU 7.2.
- **Its `max_silence` is waived, up to 10 s.** The source decides that from the offer. The controller's view lags, and would have given that allowance to a guest that had just been resumed.
- **A libvirt that dies on the destination after the commit** could only run the guest or end the copy. Ferry lets it end the copy, and the source has the guest back.

## Active disks

QEMU makes a disk active when the guest runs. Until then it holds no lock, and QEMU 7.2 aborts on a write or on a second migration. libvirt 11.3 has QEMU 10 do it by a new command, which 7.2 lacks.

| Option | Verdict |
| --- | --- |
| `cont`, and then `stop` | Considered. The guest runs for a moment, and for longer if the keeper dies in between. |
| The same, with the vCPUs' threads held | Considered. Under KVM, `cont` itself waits for those threads. |
| Activate at the end of the load | Considered. The destination would hold the locks, and have marked the bitmaps as in use, before the commit. |
| Ask for an export that is invalid | Chosen. `blk_exp_add` activates the disk before it looks at the export, in 7.2 and in 10. |

## What is left

A migration that has come to its last step leaves a stopped guest in the state `postmigrate`. QEMU sends no guest from that state, and only `cont` leaves it.
So after a fault in the handover itself, the domain stays paused on its source, and Ferry asks the operator to resume it once. `virsh migrate` has the same limit.

A guest that is suspended during its move is a different case. A script that suspends a guest usually resumes it soon, and would find no domain. So the move gives way for a minute, as it does for a freeze, and only then takes the guest along paused.

**Tests.** `TestAPausedDomainMovesThereAndBackAndNeverRuns` and `TestNoFaultInItsMoveResumesAPausedDomain` count each run of the guest in QEMU's own trace.
