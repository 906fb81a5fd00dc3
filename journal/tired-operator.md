# A tired operator's review

An independent review played a month of maintenance on a lab, from the guides and the design note for maintenances, without the source. It found no false
"safe to power off" and no move outside a window, but several wrong answers where two orders meet; a maintenance now keeps its exclusions, and schedules are tried together.

## The review

The lab had 4 racks of 2 hosts and 11 VMs of 16 MiB, at commit eca5929. The reviewer gave about 400 commands, and compared each answer with `ferry vm list`.

| Finding | Change |
| --- | --- |
| `drain r0` with other flags than a running drain's was a second job. `cancel r0` then refused to choose, and cancelling the first said that its VMs "stay where they were", a second before the second job moved them all. | A place's name steers every running drain of it. An id steers one job, and warns of the others. |
| That second drain's `--exclude` was accepted, and ignored by the job that moved the VMs. | It is refused. |
| "To finish, run the drain again" forgot `--exclude`, and filled next week's rack. | The maintenance keeps the exclusions. |
| Two racks were scheduled for one window, and both looked healthy, although `drain r0 r1 --dry-run` was refused for lack of room. | A schedule's dry run also places the VMs of the others in its window. |
| Deleting a moving VM waited for the move, and then failed because the VM was "no longer" on its old host. | The deletion follows the VM. |
| A VM that was stopped at the drain lost its home, and the return did not mention it. | The return gives it back to its home. |
| A drain dropped a prepared return without a word. | It names the job. |
| `cancel r0h0` exited 0 with "nothing to cancel" while r0's schedule stood. Cancelling an ended job left the event `job.cancel [done]`. | The first names the schedule, and exits 2. The second leaves no event. |
| Refusals advised `ferry undrain r0h0` for a host that r0's maintenance or a cordon held, and did not mention the `--exclude` that had caused them. | They name the hold's own cure, and the exclusion. |

The first four are one class: an order was judged alone, although another order covers the same VMs or needs the same room. The simulation has no rule about exclusions,
and leaves out the `ferry` command.

## Options

- **Refusing every second drain of a place** was considered. But a drain with a nearer deadline is how an operator hurries a slow one, and overlapping drains of a rack and its host are two jobs anyway.
- **Adding a second drain's exclusions to the running one** was considered. That drain was admitted without them, and might no longer fit.
- **Schedules that share a window, and stopped VMs,** are in [the maintenance's entry](maintenance.md).

## What held

Overlapping holds and the host with a bad DIMM; returns of two racks in either order; three racks in one job; a plain drain against a schedule; rescheduling by `--id`; next week's
schedule beside tonight's; the times that daylight saving skips or repeats; `--spread-racks` in drains, moves and returns; a queued move to a cordoned host; deleting queued VMs;
a window that ends while paused; a one-off policy; and the death of the leading controller before a window. The machine's disk also filled by accident, the store began a new
incarnation, and every schedule waited for an operator.

Clock corrections, a restore from a backup and an agent that changes its rack were not tried.

## Fixed later

| Finding | Change |
| --- | --- |
| A schedule did not foresee that the rack of an earlier window might still be out of service. | It is at risk if it opens within four hours of that window, and fits only if the rack is back. Four hours is a guess. |
| The event of a schedule that expired gave its maintenance the stage `cancelled`. | The stage is `expired`. |
| Once, ten VMs of 16 MiB were reported as 144 MiB sent, after retries while the store had no leader. | A new leader asks the sources about the moves whose end was not recorded. That lab was not played again. |

## A second review

Another reviewer, who had read only the guides, gave about 550 commands to labs of 4 racks at commit 0c8a66e, and also killed both controllers, the whole store and agents.
There was again no false "safe to power off", no move outside a window, and no move to a held host. There were 17 wrong or misleading answers, in four classes.

| Class | Findings | Change |
| --- | --- | --- |
| One word meant two things. | After `drain r1 --id r0`, `cancel r0` cancelled r1's schedule. | An id may not name a rack, host, VM or group. Choosing between the meanings at each command was considered, but left some jobs without any name. |
| A command did something that it did not say. | `undrain` of a rack without a maintenance erased `host down`. A drain stopped a running return, and an undrain stopped a refused schedule, without a word. A drain gave stopped VMs away and "had no VMs to move", and the return's dry run said that they would not move. | Only the lifting of a hold declares a host up. Both commands name the job. A stopped VM has a task in a drain too, so the dry run, the outcome and the history all account for it. |
| An answer repeated the order, and not the result. | A repeated `undrain --return --id` exited 0 after the rack had been drained again. "Back in service" was said of dead hosts. `host down` promised "safe" for a host that answered. A failed `resume` left the event `[done]`. `status` hid a pause, and showed a guess for a second after a job ended. A preparation counted VMs that another job had moved, and a schedule that an undrain had ended listed its VMs as `committed`. | Each answer now looks at the hosts or the job as they are. `status` first checks any place that has no verdict yet. |
| Advice could not help. | A refused return advised "undrain another rack". A schedule that expired while paused blamed its deadline. | The advice depends on where the VM may go, and the schedule blames the pause. |

## What is still wrong

- With the agent of a drained host dead, `status` says `safe`, which is a latch, while `host check` says no. The guide now says so.
- `status` gives the time of a maintenance's first order, even after `--now`, and a return says "its home" of several VMs.
- `vm policy` lists a `max_silence` under 0.05 ms as `0ms`.
- After a new incarnation of the store, cancelling a preparation once reported that nothing had been sent. That was not traced.
