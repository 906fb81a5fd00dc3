# An independent review of the control plane

A review by a model that wrote none of the code attacked drains, "safe to power off", stored goals, backups and the upgrade from 85a756e2. It found no second copy and no lost VM, but two wrong answers and four other bugs.

All runs had three cores of a machine whose load was between 50 and 170. They show outcomes and counts, and not times.

## What it found

| Bug | Finding | How it was found |
| --- | --- | --- |
| [275](bugs/bug-275-a-link-returns-without-its-agent.md) | A host that was passed over forwards by old routes if only its link returns. | A stated limit, played out |
| [276](bugs/bug-276-short-flaps.md) | Hosts that flapped for 300 to 400 ms got VMs, and 932 requests were lost. | The judge's rule, once widened |
| [277](bugs/bug-277-a-dead-host-in-the-rack.md) | A dead, empty host keeps its own rack unsafe. | 100 modelled hosts |
| [278](bugs/bug-278-aborted-and-then-lost.md) | A move was called `aborted` after its VM had died. | The record of an old audit |
| 279 | `ferry vm list GROUP` called 29 of 20,000 running VMs `lost`. | Lists during a drain |
| [280](bugs/bug-280-an-empty-rack-takes-promised-room.md) | A drain of an empty rack took the room of an earlier drain, which ended `partial`. | Explaining every job that did not finish |

The last two broke no invariant that a small fleet or a judge of safety checks. Bug 279 needed a list that was slow enough for a move to end within it. Bug 280 first looked like the work of three frozen leaders.

## The judge

The judge had counted a host's failure only if it restarted the agent or lasted 2 s, which was just what the controller could notice. It now counts every fault but `slow`, as the scenario format does.
The first run with short flaps then failed. `--judge safety` keeps the old count, since the soak's faults of 5 ms cannot be told from a stall of the machine.

The audit had called it a broken promise when a job's `unknown` became `aborted`. The runbook promises exactly that, so the audit now holds a job to its first definite answer.

## What held

| Attack | Extent |
| --- | --- |
| The soak's sick fleets | 11 seeds, three of them with their ordinary rounds. All drained, and no VM landed on a sick host. |
| Probation and "safe" among 300 modelled hosts, with a dead rack, one-way cuts and flapping hosts | Two runs. Each rack was safe within 6 s. After the fix of bug 276, only a host with cuts of 150 ms, and one that was cut off from one rack, got VMs. |
| Two to six racks at once in fleets that end nearly full, with spread groups, windows and failing leaders | 17 runs on modelled hosts, eleven after the redesign of jobs. All drained. |
| A source rack that dies, and busy VMs from four racks | The other drains finished, sooner than before the redesign. |
| Six operators who drain, move, cancel, pause and create, under faults | Five runs and 1,352 moves, two of the runs during an upgrade. No host was overfilled, no group came together or was paused at once, and no VM was paused outside its window or after a cancellation. |
| Create, start, stop, reboot and delete beside drains, under faults, wipes and upgrades | Six runs, four of them with stored goals. Each VM's processes agreed with its last successful command. |
| A leader that dies in a create of 420 VMs into a fleet with exactly that room | All VMs ran, whether or not the caller lived. |
| The store's and the controllers' disks, put back to when goals were stored | No VM was stopped or booted, in four variants. |
| The controllers' continuous backup, restored after an upgrade and a wipe | VMs, policies, networks, holds and jobs were as before, twice. |

The tests that were removed with the code for 0.1.0 each tested only that code. The simulation has all its rules. Of the control plane's tests that the redesigns changed, two ask for less:

- Bug 155's test no longer has a rebuild without a backup whose thief is the first operator. That thief is still admitted, as the threat model says, and no test shows it.
- The test of checkpoints lets a move that was not planned wait for one.

## The audit

| Story | Result |
| --- | --- |
| `rounds-losses`, seed 11, at 9e84d341 | **Failed** on five silences and two late routes, with a load of over 100. Five of those fell in 13 s in which the audit's own client sent a VM only 26 requests. The other two lasted 0.9 s, in which it sent five or fewer. |
| The same, at a9541878, after the fixes of bugs 279 and 280 | Passed, with a load of about 60. Neither fix bears on the first result. |
| `rounds-restarts`, seed 12, two rounds, at 97c7fe52 | Passed |

## Wrong guesses

- A cancellation might overtake its order on the new stream, and be dropped. The controller repeats it at the first report.
- A controller of 85a756e2 seemed to ignore SIGTERM. The script had signalled a process of an earlier lab.
| `rounds-upgrade`, seed 13, at c1f30b53 | **Failed, cause unknown.** Five routes were seen 1.1 to 2.0 s late, each near a fault that excuses nothing, and one silence of 0.7 s had no request in it. The load was about 100. Nobody has shown that load is the cause, and the story was not run again. |
