# Bug 2177: `drain --now` tells tenants that their VMs will not move

**Open.** An independent review of the operator's tools found it.

**How it shows.** A drain is scheduled, and then given with `--now`. Each VM gets `move.unscheduled`, and then moves.

**Cause.** `NoteSchedules` calls off a schedule that has ended, without asking whether another job has taken its VMs over.

**Left to try.** Tell those VMs of the new job's window instead.
