# The audit's results

Independent reviews set Ferry against [the frozen list of promises](promise-list.md), with every node as its own process. This is the latest result, in the second round of fixes after 4cce483.
**Apart from known bugs that were replayed before their fixes, no VM ran twice, no memory differed, and no confirmed write was lost.** It found bugs [81](bug-81-a-refused-domain.md), [82](bug-82-start-in-a-pause.md) and [83](bug-83-stalled-boot-files.md), which are fixed.
Earlier runs, of some 1,800 moves and 2,600 faults, found bugs 70, 74, 75 and 80. No one commit since the fixes has had the whole audit.

## Repeating it

    sudo make audit SEED=2 AT_ONCE=2

That plays every episode and story of `test/audit`, which is over two hours of one lab. **Give each lab three quiet cores:** with two, the emulated guests fall behind, and with one, so does the audit itself.
Each promise that did not hold is a line with `broken at`. [The package's comment](../test/audit/doc.go) says how to play one story, and what a failed one keeps.

## What ran

All of it ran on six cores, with three labs at once unless stated. A lab has 8 agents, 3 store members, 2 controllers and 2 reflectors.

| Commit | Seed | What | Result |
| --- | --- | --- | --- |
| 044f2d4, before these fixes | 5101 | Both sets of episodes and all 44 stories, once. For some minutes there was a fourth lab. | 38 passed, and 8 failed. |
| from there to 675ab46 | 5101 | 28 new stories, as they were written | They showed bugs 4, 15, 26, 54, 76 and 77 before their fixes, and bugs 81 and 83. Each passed once Ferry, or the story's own mistakes, had been mended. |
| 675ab46 | 5102 | The episodes, and four stories of rounds. From the seventh minute on there were six labs. | 2 passed, and 4 failed. |
| 0023fad | 5102 | 48 stories: all but the rounds, and those of guests, of domains, of lasting cuts, and of killed or frozen copies | All passed. |
| 4420ed5 | 5102 | `rounds-upgrade` with two rounds, `domains-suspended`, `domains-killed` and `guests-keeper-killed`, beside those | The first two passed. |

On ff29c48, which has most of the mends that followed, the rounds of hosts, restarts, losses and the upgrade were played with seed 5103, on twelve cores of a busy machine: 186 moves, 572 faults and 453,233 requests.
All four failed, on the two points at the end of the next table, and on nothing else. The rounds of minor faults, which were played after them, passed.

The stories of the first row had 553 moves, 629 faults, 5,851 commands and 1,053,194 requests. They compared 511 memories byte for byte, and looked for 202,098 confirmed writes on disks.

## Each failure

| Where | What | Why |
| --- | --- | --- |
| `store-restore-settings`, first row | P64 | Bug 12. It has passed since the fix. |
| `rounds-guests`, first row | P44 | Bug 82. |
| `guests-stalled`, `-frozen-host`, `-copies-killed` and `-disks`, first row | P28, P29, and once P76, for a guest that did not answer in time | The audit asks more of an emulated guest than it can answer on busy cores. See below. Only `guests-stalled` was measured; in the others, the cores were 90% busy, and the one TAP that was looked at had overflowed. |
| `rounds-restarts` and `rounds-losses`, first row | P29, once each: 0.7 s and 1.0 s, with nothing lost | Not shown. They look like the P29 of the third row, but the audit did not yet record what its client did. |
| Both sets of episodes and `rounds-losses`, third row | No leader for a minute; two moves in doubt for 12 s; three moves missed a deadline (P21) | All fell in the two minutes after three more labs were started. The audit's own client stood still for seconds then, and the audit holds each commit while it compares memories. Those episodes were not played again. |
| `rounds-losses` and `rounds-restarts`, third row | P29, of up to 0.9 s | The audit's client stood still: it sent at most 7 requests in each silence, where over 90 were due. |
| `guests-keeper-killed`, last row | P28 | The guest had half a core, and was falling behind before its keeper was killed. It outlived that. |
| `domains-killed`, last row | P27, twice: agents that no fault had struck did not answer `ferry audit` | Probably the machine's, whose load was about 600 then, but not shown to be. |
| The four stories on ff29c48 | P29, 20 times, of up to 1.2 s | All fell within the same 25 s, in all four labs. The audit's client sent at most 9 requests in each, so it stood still too. |
| `rounds-restarts` on ff29c48 | P4: a VM booted, "and nobody had asked" | An operator had asked for its reboot, and the audit had interrupted that command. A new leader finished the reboot 32 s later, as the fix of bug 10 intends. The audit does not yet allow for that, and was not changed. |

## What had not been explained

- **A guest that is silent for 10 s after a freeze and a move.** It is silent for 6 or 7 s after a freeze with no move, too. Its QEMU then runs without a break, and it answers old echoes all the while:
  its one emulated CPU is working through what was sent meanwhile. What overflows its queue is lost. The audit's load and limits were left as they are, so the stories of guests still report that.
- **A store that was founded five times in two minutes.** Not reproduced. `store-restarts` saw one founding in each of its 12 last restarts, also when the members could run only for moments, and nothing was lost.
- **A drain that answered 14 s after its deadline.** Not reproduced. `drains-deadline` had its answer within 2 s, with the source frozen, cut off in two ways, or its keeper stopped.
- **A dry run that says `planned` for a silent host.** A silent destination is refused, in the dry run too. A silent source refuses no order, since it may come back, so the verdicts agree (P38). But the dry run does not mention it.
- **A return after a wipe** says "no VM was brought back", and exits 0. That is true, and P61 allows it, but nothing says that homes were lost.

## Each promise

This is the result of the latest runs that tried the promise. "Held" means only that they found no case against it, and a note says how little of it was tried. A promise that is held or not checked
here may have a test elsewhere, or a bug in [the known issues](../README.md#known-issues) that no story provokes.

| Promise | Result | Note |
| --- | --- | --- |
| B1 | held | Also for domains. Bugs 4 and 77 broke it before their fixes. |
| B2 | held | Bug 15 broke it before its fix. Only VMs that are small enough to be read in a pause, and no domains. |
| B3, B4 | **broken**, as P11 and P13 allow | VMs were left in doubt, and died with keepers that were killed in a move (bug 14). Estimates were not checked. |
| B5 | held, in part | The order held. The 500 ms: as P22. |
| B6, B7, B10 | held | Outside the faults that P30 excuses, and as P28. |
| B8, B9, B11, B12 | not checked | Scale and milliseconds. |
| B13 | held | |
| P1, P2, P3, P4 | held | Also with a cleared run directory, a twin of a host, and a host that the store, the controllers and the other hosts had all forgotten. |
| P5, P6 | held | |
| P7, P9 | held | One byte was changed in a prepared copy. |
| P8 | held | One missed write, before the fix of bug 15. |
| P10, P11 | held | Also `recover --resume` over newer writes. |
| P12 | held | Refusals only. |
| P13, P14 | held | |
| P15 | held | Since the fix of bug 75. |
| P16 | held | |
| P17, P18, P19 | held | |
| P20 | held | Only that the VM is taken back, and moves again. |
| P21 | held | But for the starved lab above. TAPs were not counted. |
| P22 | held | At 600 ms, outside the faults that it excepts. |
| P23, P25 | held | P25 also after wipes and restores. |
| P24 | held | Also after wipes (bug 80). |
| P26 | held | Not the endpoint that stops reading. |
| P27 | held | Only that it exits 0 at rest, but for the two failures above. |
| P28 | held for stand-ins | Guests that could not keep up lost requests, as above. The drop counters were not checked. |
| P29, P30, P31 | held, loosely | Only silences beyond the policy plus 450 ms were looked for, and see the failures above. |
| P32 | held | Only that a move with a late pause commits. |
| P33 | held | |
| P34 | not checked | |
| P35 | held | `spread` only. |
| P36 | held | Only that a policy is kept and obeyed, and that a move's own needs a reason. |
| P37 | held | |
| P38, P39, P40, P41, P42 | held | |
| P43 | held | Since the fix of bug 54. A domain is still `lost` for about a second after `virsh start`. |
| P44 | held | Since the fix of bug 82. |
| P45, P46, P47, P48 | held | |
| P49 | held | |
| P50 | held | |
| P51 | held | Also a reboot whose command and leader both die. |
| P52 | held | Only for lack of room. |
| P53 | held | Since the fix of bug 81. |
| P54 | held | Each of seven cuts twice, one way or both. |
| P55 | held | |
| P56 | held | Closed hosts and `--exclude` only. |
| P57, P58 | held | `pause` and `cap` were used, and not judged. |
| P59, P60, P61 | held | In part: what the episodes check of preparations, windows and homes, and one refused schedule. |
| P62 | held | Only that nothing is started. |
| P63 | held | Also one disk lost while another member is behind, and a list of members that keeps no sound disk (bug 76). |
| P64 | held | Since the fix of bug 12. |
| P65, P66 | held | |
| P67 | held | Backups and restores. Not a new member, nor a full disk. |
| P68, P69, P70, P71, P72 | held | |
| P73, P74, P75, P76 | held | Images in memory, under emulation. No block devices. |
| P77 | held | Full storage only. |
| P78 | held | Only that no write is lost or repeated. |
| P79 | held | Since the fix of bug 83. Not the wait of bug 79. |
| P80, P81, P82, P83, P85, P86 | held | Of P82, only what `vm create` refuses. |
| P84 | held | Only that a moved guest powers off, and boots again. |
| P87, P89 | held | Also against VXLAN from an ordinary user of a host. |
| P88 | held | A forged IPv4 address only. |
| P90 | held | DHCP with no control plane, and IPv6 addresses. |
| P91 | held | Only that a virtual IP follows its VM. |
| P92 | held | Not floods. |
| P93 | held | Not the MTU. |
| P94 | held | Pings, and no connections. |
| P96 | not checked | FRR. |
| P95 | held | Not an interface that returns. |
| P97, P98, P100 | not checked | Scale. |
| P102 | held | Not the hour. |
| P99 | held | Only that one VM which cannot converge is refused. |
| P101 | held | `--bandwidth` only. |
| P103 | held | From 4cce483 to 4420ed5, one daemon at a time, under moves and drains, with one guest. |
| P104 | held | |
| P105 | held | An old certificate gets no renewal and no token after the switch (bug 72). |
| P106 | held | Since the fix of bug 70. Of the metrics, two were checked. |
| P107 | not checked | `ferry doctor` and `ferry trial`. |
| P108, P110 | held | An emulated domain of one boot sector, with a kill, a freeze or cut, and a power cut at each end in each phase. Also the commands of bugs 26, 71 and 77. |
| P109 | held | Only that the report says so. |
| P111 | held | Only the routes. That domain answers no packets. |
| P112 | not checked | |
| P113, P114 | held | |
| P115 | held | Only callers with no certificate, at seven ports. |
| P116 | held | A viewer, with 14 commands. |
| P117, P118 | held | Only the attacks of the episodes' hostile host. |
| P119 | held | One lie, after a restore and after a wipe. The store refused it. |
| P120 | held | Only what a host writes into its own record. |
| P121, P122, P123 | held | Of P122, only QEMU's user, capabilities and seccomp. Of P123, that a planted secret is not on the wire. |
| P124 | held | Not the impostor, nor the hash. |
| P125 | held | An operator, also through a restore and a wipe, and a host in a move whose source is cut off (bug 78). Not a store member. |
| P126 | held | The page only. |
| P127 | held | Only a revoked operator's token, and another VM's disk as a backing file. |
| P128, P129, P130 | not checked | The lab. |
