# An independent review of rollouts and sick fleets

A review by a model that wrote none of the code attacked rollouts, making room, labels, overrides and drains in sick fleets. It found two ways to lose VMs and four wrong answers, all fixed and tried again. One of its twelve bugs is open.

All runs had three cores of a machine whose load was between 30 and 200. They show outcomes and counts, and not times.

## Findings, worst first

| Bug | Finding | Shown | State |
| --- | --- | --- | --- |
| 382 | A terminal was killed, its rollout cancelled, and the order repeated. The new rollout reopened the rack while the first command still ran, and 4 of 6 VMs died. | reproduced | fixed |
| [380](bugs/bug-380-racks-that-fail-together.md) | Two racks of 28 hosts that lost power together were never put on probation, and 2 VMs died there. | reproduced, on modelled hosts | fixed |
| 386 | A patch that dropped VXLAN passed the canary. Every VM ended up unreachable, and the rollout exited 0. | reproduced | fixed |
| 383 | Last month's `--id` with a new command ran nothing, and said "nothing old is left". | reproduced | fixed |
| 388 | With agents of 85a756e2, a rollout said that every host had rebooted, and none had. | reproduced | fixed |
| 384 | `ferry host check` called a rack safe which its rollout reopened 4 s later. | reproduced | fixed |
| 385 | Repeating an interrupted order, as the help advised, rebooted the whole fleet again. | reproduced | fixed |
| 387 | One dead agent kept every rack unsafe. The dry run did not say so, and the rollout went on draining racks for nothing. | reproduced | fixed |
| 389 | `--require` or `--if-stuck restart` made a VM on an old agent unmovable. | reproduced | fixed |
| [381](bugs/bug-381-a-flapping-source.md) | A flapping host was never emptied of a VM whose copy outlasted one good spell. | reproduced | fixed |
| [391](bugs/bug-391-a-path-that-flaps.md) | Nor is a host whose path to the other racks flaps. | reproduced | fixed |
| 390 | Of 8 uneven fleets of 64 to 96 hosts that would end 96 to 98% full, none could be drained. A greedy plan solved 3 of the 4 on which it was tried. | reproduced, on modelled hosts | fixed; one of the 8 is still refused |

These have no number:

- **By reading:** a host that moved into a rack which was done was neither patched nor named. The end now names it.
- **By reading:** one dead host that had VMs leaves its whole rack out, until an operator declares it down. That is by design.
- **Reproduced:** probation runs out while a rack is off. A modelled host that crashed every 9 s got three VMs once its rack was done, and they died. Ferry could see only one of those crashes. Fixed: the probation for a crash no longer runs out while its host is off.
- **Reproduced:** a backup from the middle of an earlier rollout brings that one back, and the present one then cannot be put back. The terminal says so.
- **Reproduced:** on these cores, sick-fleet.yaml moved 13 of its 20 VMs beside other labs, and 6 without them. None went to a sick host. The second run sent 1.5 GiB to move 0.75, and aborted 8 small VMs in its last second.
- **Reproduced, and fixed as [bug 392](bugs/bug-392-a-pace-from-downloads.md) where the endpoints are simulated:** with the reflectors' links at 10 Mbit/s and 560 modelled hosts, the worst route took 0.88 to 0.96 s in four runs of four. One route to all hosts needs 0.1 s of that link. No quiet machine has repeated this.
- **Seen three times, cause unknown:** among 280 modelled hosts, routes took 1.0 to 2.0 s to reach a host of a flapping rack, which the judge did not excuse. Among 100, the worst of 160 moves took 93 ms.

Every bug of the rollout came from an operator's ordinary mistake or from one standing fault. Random faults found none.

## The promises that the audit now checks

| Number | Promise | Story |
| --- | --- | --- |
| P131 | No VM runs in a rack while its command does. | `rollout-minor`, `rollout-hosts`, `rollout-losses` |
| P132 | A rack's command runs once, unless an operator asks again. | the same |
| P133 | The canary's command runs alone, and no more than `--at-once` run together. | the same |
| P134 | A rollout ends, whichever nodes fail. | the same |
| P135 | Exit code 0 means that every host has had the command. | the same |
| P136 | No VM is put on a host that lacks a label which it requires. | `limits-labels` |

The first run of `rollout-losses` failed P132 twice. Both times the terminal had said that the rollout was lost, and the story had then ordered it anew. The story now ends its round at that answer.

## The late routes of `rounds-upgrade`

The audit opened each old agent's table again at every look, under one lock for all hosts. Opening takes the kernel's one lock on network devices. In an instrumented run beside other labs, 201 such calls took over the 0.6 s that a route is allowed, and the worst took 19 s.
That run timed only 40 routes, found none late, and failed on silences and progress because its lab was starved. So the stalls are measured, and that they caused the earlier failures is inferred.

Each host now has its own reader, which opens a table only after that host's own fault or upgrade. The judge and its limits are unchanged. The story then passed with the same seed, and timed 658 routes.

## What held

| Attack | Extent |
| --- | --- |
| Making room, with spread groups, labels, preparations, orders one after another and a leader's death | 35 modelled fleets of up to 28 hosts that end 88 to 96% full. All drained, and no move broke a policy. Nine even fleets of up to 400 hosts were planned. |
| Rollouts of odd fleets, under faults | 7 modelled fleets, 59 to 80% full. All were done, two of them only once drains made room. |
| A rollout of 128 modelled hosts, 80% full, with a dead rack, cuts and failing leaders | It left out only the dead rack, with 1.17 moves for each VM. |
| Labels | Removed in a copy and after a preparation; with returns, starts, stopped VMs and overrides. They outlast a wipe of the store. A wipe of the controllers too loses them, and moves are then refused. |
| Overrides | Only the VM that needed one got it, and the return did not inherit it. |
| Sick fleets | Probation through a crash of both controllers, a slow rack, a slow source, one-way cuts, and "safe" while the leader died every 9 s. hot-blocks-quiet.yaml moved all 24 quiet VMs. |
| A slow control plane | With 30 busy loops on its core, a drain took 12 s and one term. A command followed its job through 70 s without a controller. |
| The growth of the kernel's tables | Four agents with 40,000 routes, each killed five times in its first second. None of 25,600 pings was lost. |
| The reflector's window | With 400 of 560 modelled peers cut off, the worst route took 122 ms. |
| Bug 155's fix | A revoked operator stayed out while only a host that had missed the revocation answered. This ran in one process. |
| Bug 228's fix | 18 deletions raced the leader's death while their host was away. None came back after a wipe. |
| Bug 256's fix | No evacuation, recovery, reboot, start or drain booted the old disk. |
| Bug 277's fix | Two hosts that had got VMs stayed unsafe, when they were cut off and the whole control plane was rewound. |

A store of five with one member dead stopped when its leader crashed every 7 s. A restarted member needed over 5 s to vote again, so three were out at once.

The control plane's changed tests ask for as much as before. Their only new allowances are for a rollout's own holds, extra moves and overrides.

## Not attacked

Rollouts of over 128 hosts, or with Linux guests or domains, and so the count of QEMUs. Racks that hold the control plane. Whether every step of a move has a limit.
