# Injecting faults, and what they found

**Decision.** To inject a fault at an exact phase of a move, the agent holds the move at that phase until the lab answers.
During the hold the lab does only what makes the fault certain, so that the hold adds almost nothing to the downtime being
measured.

**Problem.** The phases of a handover are a millisecond or two apart. A fault that is fired on seeing a phase lands on a later
one. Holding the move makes it exact, but the hold is inside the pause, and so inside the silence that is being judged.

**What was built.** Agents wait for the lab only at phases that the scenario names. During the hold the lab does only
what makes the fault certain, and the rest afterwards:

| fault | in the hold | afterwards |
| --- | --- | --- |
| `kill`, `freeze` | SIGSTOP, and wait until every thread has stopped | SIGKILL |
| `crash`, `wipe`, `rewind` | drop its packets at its switch | stop all its processes, unplug it, kill them, change its disk |
| `cut`, `slow`, `lag` | all of it | |

If the held agent is itself the one to lose power, everything is done first. Leaders are looked up beforehand.
The order of a power cut matters. A keeper that sees its agent die resumes its VM, and a process that dies with its link
up closes its connections. Neither happens when the power goes.

**The fault matrix** has 57 rows, each one fault on one target, and each row is one lab in which the fault lands on all six phases in
turn. After each, the VM must move again, which shows that nothing of the last move is left in its way. The first version gave every
phase its own two hosts: 20 agents a lab, 16 labs at once. On a machine that was busy besides, it was still running
after four minutes, with over a hundred threads waiting for the kernel's one network configuration lock. Rows now have four hosts,
unless their sources lose power, and take 24 to 39 s, or 67 s where a VM is left in doubt.

**The soak** plays random faults that overlap, which the matrix does not. No round has broken a safety promise. What rounds did find was
lost packets, and each finding became a test:

| what was lost | why | cure |
| --- | --- | --- |
| up to 190 ms of traffic in a move that aborted, with no fault but a slow commit | The source recalled a move whose commit was late, then saw the commit land, and redirected to the copy that its recall had destroyed. | Redirect only once the destination reports that the VM runs, or the ledger says *settled*. The recall has since gone, with the ledger's part in the pause ([handover.md](handover.md)). |
| all of a client's traffic, for good | Its host rebooted while the whole store restarted. Its record was stale, and nobody boots from a stale record. | An external VM never moves, so its stale record is as good as a fresh one. |
| every route, at the extra endpoints | A wiped store forgot them, and reflectors that restarted then turned them away. Real hosts register again by themselves. | The lab does so for them. |

A plain `ping` found one more, which the scenarios' own clients had hidden. A VM that moved to an *empty* host lost its first three
replies: the client's host accepted tunnelled packets only from hosts that it had a route to. Agents now accept them from
every registered host.

**What is not a bug.**

- `recover` after a crash at `resumed` undoes writes that the VM had confirmed. The judge fails that, rightly. So the matrix
  recovers only after a crash at `committed`, and the soak never does.
- While every reflector is down, a client still sends to the old host. If that is cut off too, nothing can deliver its packets.
  A strict run fails on it, and `--judge safety` reports it.

## Soaks

These are runs of `ferry lab soak --seed N`, on one busy 32-core machine. A round fails on any unexcused loss as well as on safety.

| handover | seed | moves | faults | rounds | failed | why |
| --- | --- | --- | --- | --- | --- | --- |
| the ledger commits | 2000 | 5,315 | 566 | 32 | 9 | the lost packets and routes above; none on safety |
| the same, after those cures | 3000 | 1,590 | 180 | 10 | 0 | stopped early |
| direct | 4000 | 5,280 | 693 | 39 | 2 | both the judge's mistakes |

In one of those two, a gate opened in the few milliseconds that the lab takes to stop a machine, and the judge did not put the
copy's death down to the power cut. In the other, the store was re-formed before the lab had seen a claim, and the judge took
the claim's route for one never issued. Each is now a case in the judge's tests, and both records pass when judged again.

## Three faults in the pause, twenty times each

We ran each file in `scenarios/faults/` once at 668918d, confined to four cores of a machine that was busy with other work. No
request was lost in any of them.

| fault | the twenty silences | verdict |
| --- | --- | --- |
| the destination dies at `transferred` | 25 to 27 ms | pass |
| the store's leader dies at `paused` | 4 to 9 ms | fail: a stall of 91 ms, in which the prober itself sent nothing |
| the source's agent freezes at `paused` | 25 to 26 ms, and one each of 60 and 64 ms | fail: the control stalled too, for up to 93 ms |

## Faults that never end

The matrix undoes each fault after 1.5 s. A later sweep played 94 single faults that last for good, at each phase of one move, and
32 scenarios with unusual keys, judging safety. It found these.

| Case | What went wrong | Now |
| --- | --- | --- |
| The store is down for 8 s as a move with 3 s is ordered | It committed after 9.8 s. A deadline counted from when a controller took the order | The client says how long it has waited, and such an order is refused |
| The destination is cut off from the store | The VM ran there, and the move was not answered until 2.1 s past its deadline, which is 20 minutes by default. The lab called the source's copy a leak | The source says that the VM has resumed. A move then commits on that word, after 10 s or at its deadline; a drain still waits for the ledger |
| Source and destination are cut apart as the VM resumes | 7 to 20 ms of requests followed the old route, which the promise allows, and a strict run failed | They count towards the move's 50 ms |
| A destination dies for good, and the drained rack is to be powered off | Refused for ever: nobody had declared the host down, and a scenario cannot | The lab declares down the hosts that really have no power |
| A `lag` with no `for` | It ended at the lab's next garbage collection, which closed its socket. The planted lower sequence went uncaught in 5 runs of 8 | The lab keeps hold of the socket: caught in 7 of 7 |
| `store_members: 2` | The store's first member exited | The file is refused, with its line |

A second sweep injected 57 such faults into a drain, and the drain finished under 54 of them. A drain ends `partial` at its
deadline, and says why, if a destination is cut off from the store after a VM has begun to move there, or a source from the
leading controller. In the first case, the source could settle the move itself, on the destination's report. But if the
source's write landed after the destination had lost power, the only complete copy would be deleted, so the source does not
do that. [Both cases have since been cured](cuts.md).
