# Excuses that never ended

No excuse now outlasts its fault by more than 20 s, and every VM must answer at the end of a run unless it died with its host or is
in doubt. Before that, the strict judge passed a Ferry that left a VM paused for ever.

## The problem

We removed the keeper's watchdog, which resumes a paused VM whose agent has stopped, and struck the source's agent at `transferred`.
All runs are of 24f3bf8, with one VM of 16 MiB whose `max_silence` is 100 ms, and without `--judge safety`.

| Fault on the source's agent | With the watchdog | Without it | The old judge | The new judge, on the same record |
| --- | --- | --- | --- | --- |
| `freeze`, for good | 51 ms of silence, nothing lost | never answered again; 16,863 of 17,938 requests lost | passed | fails `never_lost`, `silence` and `loss` |
| `kill`, for good | 4.5 ms, nothing lost | never answered again; 16,838 of 17,931 lost | passed | the same |
| `freeze`, for 1 s | 51 ms | 1,004 ms | passed | fails `silence` |
| `kill`, for 1 s | 4.1 ms | 1,044 ms | passed | fails `silence` |

Three mistakes lined up.

1. The judge counted a fault at `transferred` as coming after the source had released the VM. It comes before: the destination is held
   there, and has not yet told the source that it holds every byte.
2. That excuse lasted until a client next heard from the VM. A VM that is never heard again was excused for ever.
3. The check for `never_lost` accepted a paused VM whenever any lasting fault touched either host, and asked nothing of a source whose agent was dead.

## Why the judge's tests, the soaks and the audits missed it

- **A correct Ferry never shows that an excuse is too wide.** The soaks and the fault matrix run the real binary. They find a judge that
  is too strict, because a run then fails and somebody reads it. A judge that is too lenient only produces passes.
- **Every fault in the soak and in the matrix has a `for`.** The agent came back within 2.5 s and resumed the VM itself. Both also run
  with `--judge safety`, which waives a long silence that ends.
- **All six planted bugs were caught by checks that no fault excuses, or in runs where no excuse for them was in force.** None asked whether
  a bug can hide behind an excuse.
- **The judge's stories tested where each excuse begins, and seldom where it ends.** They had a fault at `paused` and one at `committed` for
  the source's agent, and none at the phase between. They lasted 8 s.
- **The audits compared the judge with the table of excuses, and the table gave no end.** They listed four places where the judge was more
  lenient than the table, and this was not one.
- **We had seen this mistake twice, and corrected only the instance.** [The judge's entry](judge.md) tells of a rebooted client, and of
  an endpoint, that were excused to the end of a run. Each got a limit of its own. Nobody asked the same question of the other excuses.

## Other broken products that passed

We then read each check, and asked what broken Ferry it would pass. Each of these is a story in `internal/lab/judge/bounds_test.go`,
which we saw the old judge pass. Only the missing watchdog is also a planted bug in a real lab.

| A broken Ferry that passed | Why it passed |
| --- | --- |
| It resumes a VM 21 s after the fault has ended. | Four excuses lasted until the VM next ran or was heard. |
| It calls a VM in doubt while the destination is merely slow, or does not call it so when the destination is dead for good. | Any lasting fault on either host waived both checks. |
| A rebooted host never learns its routes again, or learns only an old one. | Convergence was timed only from a move, to the first route that was new enough. |
| The ledger names the wrong host while one reflector or one store member is down. | Any fault in the last 3 s, or any lasting one, waived the check. |
| It throttles a VM completely for 0.8 s, around a freeze of 5 ms. | An excuse waived every second that it touched. |
| The VM's clock stops after a move, so that it writes nothing. | Slowdown was measured only against what the VM itself thought was due. |
| A copy runs on another host, and no move is reported. | Digests were checked for each move, and not for each copy. |
| A stale copy sends a second reply to a request. | Second replies were counted, and their values were ignored. |
| It says `committed` of a move that aborted, while another VM moves. | Any overlapping step waived the check of the answer. |
| It says that a `recover` is done, and the VM stays in doubt. Or a `bounce` goes to the wrong host. | Nothing checked. |
| It loses a client's requests while the operator waits to power off the client's rack. | The rack counted as dark from the start of the step. |

The lab's own check for leaks had the same flaw. It was waived if any one store member or controller was down for good. It now needs
only a majority of the store, and one controller.

## What the stricter judge found

All 57 rows of the fault matrix still passed. Of 22 rounds of `ferry lab soak --seed 12000` (3,125 moves, 390 faults), one failed, and
the fault was Ferry's. In round 12017 a VM died with its host, and the store was then put back to when the VM was on the move's target
rack. The job saw a record that was already there, and said `committed` of a VM that was lost. The old judge never checked that answer,
because the soak's steps always overlap. 5138f40 corrected the job, and 12 rounds from seed 12017 then passed.

Since neither of those has a fault without `for`, we also played 70 such faults once each: eight kinds, on the source or the destination,
at the phases from `copying` to `resumed`. All passed with `--judge safety`. Seven of the kind are kept as `TestFaultsThatNeverEnd`.

## A host that is cut off for good

The rule that every VM must answer at the end conflicts with a fault that cuts off a VM's host for good. No correct Ferry could pass.

| Option | Verdict |
| --- | --- |
| Fail such a run | Considered. Operators could not rehearse the loss of a rack's switch. |
| Exempt VMs behind a lasting fault | Considered. It is one more excuse without an end, and a VM that is paused for ever could hide behind it. |
| Ask the VM from a client on its own host | Considered. It does not work for `freeze-all`. |
| Undo the fault once the scenario is over, and then ask | Chosen. The judge needs no exception, and the steps still play under a fault that lasts. |

The lab undoes only a `cut` from everybody or a `freeze-all`, and only on a host that has a VM. It never restarts a dead agent,
because a VM must run without one.

## What is still taken on trust

- Nobody reports the instant at which the source releases the VM. A timed fault that takes effect between `transferred` and the release,
  which is one message later, is excused as if it came after.
- `--judge safety` still waives a silence of any length, if the VM answers in the end and loses no more requests than the promise allows.
