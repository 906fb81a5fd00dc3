# The audit's results

Independent reviews set Ferry against [the frozen list of promises](promise-list.md), with every node as its own process. This is the latest result: commit 47fa017, seed 8301.
**No VM ran twice, and no confirmed write was lost from a disk. It found three new bugs:** [153](bugs/bug-153-missed-write-unreported.md) (P8), [154](bugs/bug-154-spread-beside-a-doubt.md) (P35) and [158](bugs/bug-158-sequence-after-two-restores.md) (P24).
Five known bugs broke promises too: [14](bugs/bug-14-keeper-kills-vm.md), [15](bugs/bug-15-missed-write-committed.md), [56](bugs/bug-56-late-routes.md), [110](bugs/bug-110-a-restored-rack.md) and [118](bugs/bug-118-a-stuck-keeper-holds-up-its-host.md).
It did not run the fixes since 47fa017, and it missed the other bugs from 133 on, which [other reviews](README.md#bugs) found. Earlier runs found bugs 70, 74, 75, 80 to 83, 90, 91, 94 and 96.

At df94010, which has all the later fixes, six stories passed with seed 9401: `rounds-upgrade` from 4cce483, `rounds-losses`, `store-restore-settings`, `answers-not-safe`, `answers-host-joins` and `answers-return-after-wipe`.
That commit departs from the list in two known ways. A restore no longer wins after `ferry store begin --without` its member (P67, [bug 134](bugs/bug-134-a-restore-overrules-a-waiver.md)). And a host that lies across a restore can hold up
other hosts' drains, which [the simulation now excuses](later-long-checks.md) (P120).

## Repeating it

    sudo make audit SEED=2 AT_ONCE=2

That plays every episode and story of `test/audit`, which takes about an hour. **Give each lab three quiet cores:** with two, the emulated guests fall behind, and with one, so does the audit itself.
Each promise that did not hold is a line with `broken at`. `routes-slow-way` fails while bug 56 is open. [The package's comment](../test/audit/doc.go) says how to play one story, and what a failed one keeps.

## What ran

Two labs shared six cores of a busy machine, at times with a third, and for three minutes with a fourth. A lab has 8 agents, 3 store members, 2 controllers and 2 reflectors.
Both sets of episodes and all 109 stories were played, and eleven stories failed. The stories had 854 moves of the client's VMs, 858 faults, 8,432 commands and 1,807,914 requests.
They compared 695 memories byte for byte, and looked for 171,985 confirmed writes on disks.

These cases were played too, and are not in `test/audit`:

- **P8.** A write was planted in the pause of a stand-in of 512 MiB, which is too large to be read then. That was done eight times, and left out twice.
- **B8 and P97.** A tenth of a rack was drained in a tenth of the time: 120 idle stand-ins of 8 MiB that do not compress, behind the 70 Mb/s that P97 asks for such a size. `ferry bench capacity` was set against [its page](../docs/capacity.md).
- **Bugs 98, 109, 110, 118 and 127,** as they first showed. Bugs 98, 109 and 127 did not recur.

## Each failure

| Story or case | What | Whose fault |
| --- | --- | --- |
| `rounds-losses` | P35: a VM was paused while another of its group was in doubt, whose source answered. | Ferry's: bug 154. That repeated in 4 trials of 4, and not if the fault ended before the doubt was reported. |
| The same run | P24: after two restores, one sequence led to two hosts. The VM answered. | Ferry's: bug 158. That repeated twice of twice, and not with one restore. |
| The planted write | B2: all eight moves committed without it. | Ferry's: bug 15, in the part that no check can find in time. |
| The same | P8: four exited 0, with a plain `committed`. The source's agent had been restarted, frozen or cut off at the commit. | Ferry's: bug 153. The four with no fault on the source exited 1. |
| `guests-orphaned` | B4: a guest died twice of twice. Its keeper was killed while its agent was frozen, and then the agent was killed. | Ferry's: bug 14. |
| `routes-slow-way` | P22: routes took 820 to 922 ms, with 800 ms on the new host's way to the control plane. | Ferry's: bug 56. No request was lost. |
| Bug 110's case | P56: a drain moved VMs to a host of its own rack. The rack was not called safe. | Ferry's: bug 110. It took either controllers that had lost their disks, or a restore within half a second of the host's change of rack. With 12 s between the two, it held. |
| Bug 118's case | P20: after a wipe, a stopped keeper kept another VM from moving, and any from being created. | Ferry's: bug 118. It held after a restart of the store, and after the restore of a fresh backup. |
| `answers-metrics`, twice | P106: a controller had no counts of hosts and VMs. | The audit's. While a host is dead, the leader's `/metrics` waits for it and takes 1.01 s. The audit gives up after 1 s, so it guessed who led, and asked the standby. No promise limits that time. The audit now allows that page 2 s, with the same checks, and the story passed. |
| `limits-slowdown` | P34: VMs lost 0.58 and 0.31 of their writes, with limits of 0.5 and 0.2. | The machine's, it seems, whose own host took 16 to 22% of its time. Later they lost 0.49 and 0.17. |
| `scale-writers`, `domains-limits` | B12 and P112: jobs ended `partial` at their deadlines. | The machine's, it seems, whose host took 17 to 19%. Agents that had no fault did not answer in time. |
| `tenants-flood` | The flood stayed within its limit. | The machine's. The audit needed 12 s to send what it later sent in 3 s. |
| `scale-lag`, `scale-priorities`, `limits-promised-time` | P29, P56 and P98: silences of about a second, and missed deadlines. | The audit's, which had four labs on six cores. In the silences of `scale-lag` its client sent at most 5 requests, where over 100 were due. `limits-promised-time` has no such evidence of its own. |

The seven stories of the last four rows were each played once more, with the same seed, when the machine's host took about 3% of its time. All seven passed. No check was changed.

## Each promise

"Held" means only that these runs found no case against it, and a note says how little of it was tried. A promise that is held here may have a test elsewhere, or a bug in [the known issues](../docs/known-issues.md)
that no story provokes. Of those, bugs 27, 47, 68, 69, 106, 113 and 116 were not tried, nor what is left of 16, 26, 33, 71 and 100, nor those that other reviews found from 128 on.

| Promise | Result | Note |
| --- | --- | --- |
| B1 | held | Also for domains. |
| B2 | **broken** (bug 15) | Only by a planted write that tracking cannot see. Otherwise it held, for VMs that are small enough to be read in a pause. No domains. |
| B3, B4 | **broken** (bug 14, and as P11 and P13 allow) | VMs died with their keepers and agents, and were left in doubt. Estimates were not checked. |
| B5 | **broken** (bug 56) | As P22. The order held. |
| B6, B7, B10 | held | Outside the faults that P30 excuses, and as P28. |
| B8 | not checked at its scale | That needs many machines. See P97. The planner refuses racks of large VMs behind slow uplinks, as the documents say. |
| B9 | held for a stand-in, with no fault | Sixty moves, on an overloaded machine. The longest silence was 457 ms, and a VM that did not move shared all but 50 ms or less of each. See P29 for faults. |
| B11 | held, in small, in the second run | 12 VMs among 400 endpoints and 12,000 routes. No request was lost with one or both reflectors lagging. |
| B12 | held, in small, in the second run | Sixteen writers of 12 MiB, at a fortieth of the rates. Their memory was sent 3.9 times, and the longest pause took 42 ms. |
| B13 | held | |
| P1, P2, P3, P4 | held | Also with a cleared run directory, a twin of a host, and a host that the store, the controllers and the other hosts had all forgotten. |
| P5, P6 | held | P6 only by its exception for a missed write. |
| P7, P9 | held | One byte was changed in a prepared copy. |
| P8 | **broken** (bug 153) | It held with no fault, and with the leader or the destination's agent killed. No damaged VM could be moved again. |
| P10, P11 | held | P11 only by its exception for a keeper's death. Also `recover --resume` over newer writes. |
| P12 | held | Refusals, and aborts at the deadline. |
| P13, P14 | held | |
| P15 | held | |
| P16 | held | |
| P17, P18, P19 | held | |
| P20 | **broken** (bug 118) | Only after a wipe. It held through a restart of the agent. No deletion was tried. |
| P21 | held | Three stories counted TAPs. |
| P22 | **broken** (bug 56) | Only behind a slow way from the new host. Otherwise it held at 600 ms, outside the faults that it excepts. |
| P23, P25 | held | P25 also after wipes and restores. |
| P24 | **broken**, mildly (bug 158) | Only after two restores. It held after wipes (bug 80). |
| P26 | held | Also beside a frozen endpoint with small buffers. |
| P27 | held | Only that it exits 0 at rest. |
| P28 | held | No request was lost without an excuse, by stand-ins or guests. The counters of forged and flooded frames were exact. |
| P29, P30, P31 | held, loosely | Only silences beyond the policy plus 450 ms were looked for under faults. |
| P32 | held | Only that a move with a late pause commits. |
| P33 | held | |
| P34 | held in the second run | At 0, 0.2, 0.5 and 0.7, and with the agent frozen or killed, or the keeper stopped (bug 96). Stand-ins only. |
| P35 | **broken** (bug 154) | Placement held, also with `spread_racks` and two VMs that race for one rack while the leader fails. |
| P36 | held | Also that a move's own limit leaves the policy alone, and stays on record. |
| P37 | held | |
| P38, P39, P40, P41, P42 | held | |
| P43 | held | |
| P44 | held | |
| P45, P46, P47, P48 | held | Also a deletion during a boot. That a VM which is gone is no error holds only of the API: the command exits 2 on purpose, lest a mistyped name pass. |
| P49 | held | |
| P50 | held | |
| P51 | held | Also a reboot whose command and leader both die. |
| P52 | held | For room, a policy and a deadline, and two racks at once. |
| P53 | held | Also under a low cap. |
| P54 | held | Each of seven cuts, one way or both. |
| P55 | held | |
| P56 | **broken** (bug 110) | Only after a restore. It held for closed hosts, `--exclude` and five VMs that race for room, and in the second run for later moves on a drain's link. |
| P57, P58 | held | Also `pause` and `cap`, through a change of leader. |
| P59, P60, P61 | held | Also VMs that come to a prepared rack or leave it, `--keep` with no controller, a refused change, and a schedule that gets its room in its window. |
| P62 | held | |
| P63 | held | Also one disk lost while another member is behind, and a list of members that keeps no sound disk (bug 76). |
| P64 | held | |
| P65, P66 | held | |
| P67 | held | Backups, restores, a full disk on each member, and a member that is replaced with new keys. |
| P68, P69, P70, P71, P72 | held | |
| P73, P74, P75, P76 | held | Images in memory, under emulation. No block devices. |
| P77 | held | Full storage only. |
| P78 | held | Only that no write is lost or repeated. |
| P79 | held | Not the wait of bug 79. |
| P80, P81, P82, P83, P85, P86 | held | Of P82, only what `vm create` refuses. |
| P84 | held | Only that a moved guest powers off, and boots again. |
| P87, P89 | held | Also against VXLAN from an ordinary user of a host. |
| P88 | held | Eighteen kinds of frame, to the same host and to another, each dropped and counted. No offloads. |
| P90 | held | DHCP with no control plane, and IPv6 addresses. |
| P91 | held | Allowed and revoked under five faults of the holder's host, and failed over with no control plane. No fault of another host (bug 123). |
| P92 | held | Also beside a flood of over twice the limit, in the second run. |
| P93 | held | Also a host whose MTU is one byte too small. |
| P94 | held | Pings, and no connections. |
| P96 | held | With one reflector failing. FRR advertised a VM's MAC, and got nothing by it. Older routes were looked for in its kernel, and not on the wire. |
| P95 | held | Also an interface that returns, under three faults, or within an instant since the fix of bug 121. |
| P97 | not shown | The tenth of a rack was estimated at 118 s, where P97 allows 120, and **took 144 s**. It ran once, beside three other labs that stalled, and 8 moves were begun again for being slow. None of 4,712 pings was lost. The planner's first table is within 6% of the page's, with the same refusals. |
| P98 | held, in small, in the second run | As B11, and as P22. Only the eight real hosts' routes were timed. |
| P100 | held, in small | Drains took 187 and 216 of an uplink's 300 Mb/s, and no request was lost. With priorities, that was the second run. |
| P102 | held | Not the hour. |
| P99 | held, in small | As B12, and one VM that cannot converge is refused. |
| P101 | held | `--bandwidth`, and a preparation, which took 0.83 of its link and then 0.06. Not `compression-cores`. |
| P103 | held | From 4cce483 to 47fa017, one daemon at a time, under moves and drains, with one guest. |
| P104 | held | |
| P105 | held | An old certificate gets no renewal and no token after the switch (bug 72). |
| P106 | held | Also a member with a full disk. About fifteen of the metrics were checked, but not the leader's counts of unreachable hosts and of VMs in doubt. |
| P107 | held | The doctor with no tracking, no direct I/O and a full disk, but no NFS. A trial with lost requests, and with a changed disk. |
| P108, P110 | held | An emulated domain of one boot sector, with a kill, a freeze or cut, and a power cut at each end in each phase. Also the commands of bugs 26, 71 and 77. |
| P109 | held | Only that the report says so. |
| P111 | held | Only the routes. That domain answers no packets. |
| P112 | held, loosely | A policy of 1 s under six faults in the pause. In the second run, the opening of a window, and not its end. For `spread`, only placement. |
| P113, P114 | held | |
| P115 | held | Only callers with no certificate, at seven ports. |
| P116 | held | A viewer, with 14 commands. |
| P117, P118 | held | Only the attacks of the episodes' hostile host. |
| P119 | held | One lie, after a restore and after a wipe. The store refused it. |
| P120 | held | Only what a host writes into its own record. |
| P121, P122, P123 | held | Of P122, only QEMU's user, capabilities and seccomp. Of P123, that a planted secret is not on the wire. |
| P124 | held | Also a host that poses as a controller. The secret was on no daemon's disk. |
| P125 | held | An operator, also through a restore and a wipe; a host in a move whose source is cut off; and a store member, whose vote no longer counts. |
| P126 | held | The page only. |
| P127 | held | Only a revoked operator's token, and another VM's disk as a backing file. |
| P128 | held | The lab failed a wrong expectation, a killed VM, a frozen VM and dropped packets. No second copy, changed memory or stale route was planted. |
| P129 | held | After SIGKILL, SIGINT and an ordinary end. |
| P130 | held for seeds | Three seeds, with one core and with four. The `sh` blocks were not checked. |
