# The audit's results

Independent reviews set Ferry against [the frozen list of promises](promise-list.md), with every node as its own process. This is the latest result, in the fourth round of fixes after 4cce483.
**No VM ran twice, and no confirmed write was lost from a disk. Two known bugs broke a promise:** VMs died with a killed keeper ([bug 14](bug-14-keeper-kills-vm.md)), and routes were late ([bug 56](bug-56-late-routes.md)). It found no new bug.
It also missed bugs 98 to 127, which [other reviews](README.md#bugs) found in the same code. Earlier runs found bugs 70, 74, 75, 80 to 83, 90, 91, 94 and 96.

## Repeating it

    sudo make audit SEED=2 AT_ONCE=2

That plays every episode and story of `test/audit`, which takes about an hour. **Give each lab three quiet cores:** with two, the emulated guests fall behind, and with one, so does the audit itself.
Each promise that did not hold is a line with `broken at`. `guests-orphaned` and `routes-slow-way` fail while bugs 14 and 56 are open. [The package's comment](../test/audit/doc.go) says how to play one story, and what a failed one keeps.

## What ran

Two labs shared six cores of a busy machine, at times with a third. A lab has 8 agents, 3 store members, 2 controllers and 2 reflectors.

| Ferry's commit | Seed | What | Runs | Failed |
| --- | --- | --- | --- | --- |
| 95c4dec | 7201 | Both sets of episodes, and all 93 stories that there were | 95 | 1 |
| 95c4dec | 7201 | Fifteen new stories, not counting the runs in which they were being mended | 15 | 1 |
| 45619df | 7202 | Five stories of rounds, and those nearest to the fixes since: the store, domains, keepers and limits | 51 | 1 |
| 5a3f12b | 7203 | Two stories of rounds, and stories of wipes, restores, disks, tenants and keepers. Eight more were called off. | 17 | 3 |
| 1308411 | 7204 | Rounds of an upgrade, and six short stories. Rounds with losses were called off. | 7 | 2 |

The stories of the first and third rows had 1,479 moves of the client's VMs, 1,538 faults, 14,887 commands and 3,007,724 requests. They compared 1,178 memories byte for byte, and looked for 250,236 confirmed writes on disks.

## Each failure

| Story | What | Whose fault |
| --- | --- | --- |
| `rounds-hosts`, seed 7202, and `guests-orphaned` | B4: a VM died. Its keeper was killed while its agent was frozen, and then the agent was killed. | Ferry's: bug 14. A guest died so twice of twice. It lived if the agent was thawed, or was dead before the keeper. The judge names P11, which excepts a keeper's death. |
| `routes-slow-way` | P22: routes took 812 to 836 ms, with 800 ms on the new host's way to the control plane. | Ferry's: bug 56. No request was lost. With only its way to the reflectors so slow, they took under 40 ms. |
| `rounds-hosts`, seed 7201 | P29: a silence of 0.75 s | The audit's. The VM was not paused, and the client sent it 3 requests where 110 were due. Another lab was being built on the same cores. |
| `rounds-upgrade`, seed 7203 | P6: a guest's memories differed. | The audit's. It killed the agent that it held at the commit, and the next one resumed the guest 0.27 s before the comparison ended. Ferry's own check found no difference. |
| The same run, and `rounds-losses` | P21, P27, P29 and P68: moves, commands and replies timed out. | The machine's, whose load had risen above 500, and whose own host took a quarter or more of its time. The client stood still too, and a new lab could not start. The last `ferry events` found no leader, so the judge missed every event. These runs show nothing about time. |
| `rounds-upgrade` and `domains-life`, seed 7204 | P21 and P29: no controller led for over 20 s, and VMs were silent. | The machine's, it seems, which was overloaded again. The client sent at most 4 requests in each silence, and the store was too slow for a controller to take over. |

## Checks that were changed

- **P6.** A comparison at the commit is dropped if the audit has killed the destination's agent since, and the VM has run there. A VM that runs changes its memory. No run since is known to have met that case.

## Each promise

This is the result of the latest runs that tried the promise, but for the four that failed on an overloaded machine. "Held" means only that they found no case against it, and a note says how little of it was tried. A promise that is held or not checked
here may have a test elsewhere, or a bug in [the known issues](../README.md#known-issues) that no story provokes. Of those, bugs 27, 47, 68 and 69 were not tried, nor what is left of 15, 16, 26, 33, 71, 100 and 118.

| Promise | Result | Note |
| --- | --- | --- |
| B1 | held | Also for domains. |
| B2 | held | Only VMs that are small enough to be read in a pause, and no domains. |
| B3, B4 | **broken** (bug 14, and as P11 and P13 allow) | VMs died with their keepers and agents, and were left in doubt. Estimates were not checked. |
| B5 | **broken** (bug 56) | As P22. The order held. |
| B6, B7, B10 | held | Outside the faults that P30 excuses, and as P28. |
| B8 | not checked | Its scale needs many machines. |
| B9 | held for a stand-in, with no fault | Sixty moves, twice. The longest silences were 110 and 95 ms, and a VM that did not move shared all but 50 ms or less of each. See P29 for faults. |
| B11 | held, in small | 12 VMs among 400 endpoints and 12,000 routes. No request was lost with one or both reflectors lagging. |
| B12 | held, in small | Sixteen writers of 12 MiB, at a fortieth of the rates. Their memory was sent 2.2 times, and the longest pause took 9 ms. |
| B13 | held | |
| P1, P2, P3, P4 | held | Also with a cleared run directory, a twin of a host, and a host that the store, the controllers and the other hosts had all forgotten. |
| P5, P6 | held | |
| P7, P9 | held | One byte was changed in a prepared copy. |
| P8 | not checked | No planted write got past the commit. |
| P10, P11 | held | P11 only by its exception for a keeper's death. Also `recover --resume` over newer writes. |
| P12 | held | Refusals, and aborts at the deadline. |
| P13, P14 | held | |
| P15 | held | |
| P16 | held | |
| P17, P18, P19 | held | |
| P20 | held | Also through a restart of the agent. No deletion was tried. |
| P21 | held | Three stories counted TAPs. |
| P22 | **broken** (bug 56) | Only behind a slow way from the new host. Otherwise it held at 600 ms, outside the faults that it excepts. |
| P23, P25 | held | P25 also after wipes and restores. |
| P24 | held | Also after wipes (bug 80). |
| P26 | held | Also beside a frozen endpoint with small buffers. |
| P27 | held | Only that it exits 0 at rest. |
| P28 | held | No request was lost without an excuse, by stand-ins or guests. The counters of forged and flooded frames were exact. |
| P29, P30, P31 | held, loosely | Only silences beyond the policy plus 450 ms were looked for under faults. |
| P32 | held | Only that a move with a late pause commits. |
| P33 | held | |
| P34 | held | At 0, 0.2, 0.5 and 0.7, and with the agent frozen or killed, or the keeper stopped (bug 96). Stand-ins only. |
| P35 | held | Also `spread_racks`, with two VMs that race for one rack while the leader fails. |
| P36 | held | Also that a move's own limit leaves the policy alone, and stays on record. |
| P37 | held | |
| P38, P39, P40, P41, P42 | held | |
| P43 | held | |
| P44 | held | |
| P45, P46, P47, P48 | held | |
| P49 | held | |
| P50 | held | |
| P51 | held | Also a reboot whose command and leader both die. |
| P52 | held | For room, a policy and a deadline, and two racks at once. |
| P53 | held | Also under a low cap. |
| P54 | held | Each of seven cuts, one way or both. |
| P55 | held | |
| P56 | held | Closed hosts, `--exclude`, five VMs that race for hosts with room for two, and later moves on a drain's link. |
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
| P92 | held | Also beside a flood of about four times the limit. |
| P93 | held | Also a host whose MTU is one byte too small. |
| P94 | held | Pings, and no connections. |
| P96 | held | 24 moves, twice, with one reflector failing, and no ping lost. FRR advertised a VM's MAC, and got nothing by it. Older routes were looked for in its kernel, and not on the wire. |
| P95 | held | Also an interface that returns, under three faults, or within an instant since the fix of bug 121. |
| P97 | not checked | Scale. |
| P98 | held, in small | As B11, and as P22. Only the eight real hosts' routes were timed. |
| P100 | held, in small | A drain took 253 of an uplink's 300 Mb/s, with and without priorities, and no request was lost. |
| P102 | held | Not the hour. |
| P99 | held, in small | As B12, and one VM that cannot converge is refused. |
| P101 | held | `--bandwidth`, and a preparation, which took 0.87 of its link and then 0.05. Not `compression-cores`. |
| P103 | held | From 4cce483 to 95c4dec and to 45619df, one daemon at a time, under moves and drains, with one guest. |
| P104 | held | |
| P105 | held | An old certificate gets no renewal and no token after the switch (bug 72). |
| P106 | held | Also a member with a full disk. About fifteen of the metrics were checked. |
| P107 | held | The doctor with no tracking, no direct I/O and a full disk, but no NFS. A trial with lost requests, and with a changed disk. |
| P108, P110 | held | An emulated domain of one boot sector, with a kill, a freeze or cut, and a power cut at each end in each phase. Also the commands of bugs 26, 71 and 77. |
| P109 | held | Only that the report says so. |
| P111 | held | Only the routes. That domain answers no packets. |
| P112 | held, loosely | A policy of 1 s under six faults in the pause. The opening of a window, and not its end. For `spread`, only placement. |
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
