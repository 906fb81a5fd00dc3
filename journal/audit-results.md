# The audit's results

An independent review set Ferry against [the frozen list of promises](promise-list.md) while the first fixes after 4cce483 were landing.
Once the fixes of bugs 1 and 4 were in, no VM ran twice, no memory differed, and no confirmed write was lost. It found three new bugs: 70, 74 and 75.
A second review [ran all of it on one commit](#the-second-run), 0e799d4, on a starved machine. No VM ran twice, no memory differed, and no confirmed write was lost, but the run says little about time.

## Repeating it

    sudo make audit SEED=2 AT_ONCE=4

That plays every episode and story of `test/audit`, with every node as its own process. Give each lab two quiet cores; it should then take about
fifteen minutes, though it has not yet been run in one piece. Each promise that did not hold is a line with `broken at`, and each story ends with its `counts`.
[The package's comment](../test/audit/doc.go) says how to play one story, and what a failed one keeps.

While their bugs are open, `store-restore-settings` fails (bug 12). `answers-health` and
`store-restart-in-doubt` expect bugs 70 and 75. On starved cores, any story may report P21, P22, P27, P28 and P29: set those against the timeline.

## What ran at first

Each batch was built from the newest code at the time, so **no one commit had the whole audit.** All ran on four cores of a busy machine, with up
to eight labs at once. A lab has 8 agents, 3 store members, 2 controllers and 2 reflectors.

| Commit | What | Moves committed | Faults | Commands | Requests | Bugs that showed |
| --- | --- | --- | --- | --- | --- | --- |
| d904591 | 8 rounds, with the first audit's own program | 199 | 324 | 3,069 | 399,332 | 38, 40, 45 |
| bf0b5e4 | 28 stories, and 2 of rounds | 126 | 175 | 3,438 | 484,824 | 1, 4, 11, 30, 39, 40, 45, 70 |
| f7dc9c0, 8378eeb | 7 stories, and 1 of rounds | 55 | 108 | 717 | 107,070 | 28, 31 |
| b2d068d, 1af535e, 17cf092 | 15 stories, and 5 of rounds | 340 | 317 | 3,957 | 756,241 | 12, 39, 40, 70 |
| a7b4ce4, aae3cf5 | 2 stories, and 5 of rounds | 351 | 523 | 4,240 | 1,086,050 | 45, 74 |
| 4008a36 | 36 stories | 108 | 179 | 1,280 | 209,928 | 12, 45, 70, 74 |
| 6796433 | 4 of rounds | 155 | 349 | 1,915 | 491,518 | 38 |
| eecc479, 2a74b21 | 4 stories | 2 | 16 | 138 | 19,091 | none |
| 4ac4bd9, 8206136 | the written episodes, of stand-ins and then of guests | 87 | 48 | not counted | 302,876 | none |
| | **In all** | **1,423** | **2,039** | **18,754** | **3,856,930** | |

The stories and rounds had 97 keepers and 97 hypervisors killed or frozen, 300 power cuts of single nodes, 16 restores by `ferry store restore`, 15 wipes or
rewinds of the whole store, and 17 restarts of it in which one member lost its disk. They compared 1,085 memories byte for byte, looked for 238,674
confirmed writes on guests' disks, checked 16,263 listed states and 609 answers of `safe`, timed 6,223 routes, and cut the power on Ferry's word 46 times.

## What it found

- **Bugs 1, 4, 11, 28, 30, 31, 39 and 40** each showed in a story before its fix, and the same story passed afterwards.
- **[Bug 70](bug-70-healthy-without-a-store.md), [bug 74](bug-74-in-doubt-with-no-copy.md) and [bug 75](bug-75-recover-after-a-restart.md)** were new. Bug 74 has been fixed since.
- **The first fix of bug 45 was incomplete.** Between two tries of a boot, a lost VM was listed as `running`. 2a74b21 mended that, and `answers-slow-boot` has passed since.
- **Bug 38 has a remainder.** A drain can end `partial` while its host has no hold, because an earlier `ferry move --to` names that host. 2659426 has mended that since.
- **277ad98 hid QEMU from the lab's faults and from this audit,** by giving it a network namespace of its own. cb670ed and 8206136 mended that.
- **Not explained:** in the batch on 6796433, the most overloaded, some VMs were silent for 0.7 to 1 s with no excuse, and one store had no leader for 14 s
  with no fault. Unrelated VMs, and two labs, stood still at the same instants, so the machine is the likely cause.

The audit itself raised false alarms, and was corrected. It counted the requests to a VM that it had killed for good, and to one whose `ferry vm start` had
not yet answered, as lost. Only those two runs lost any of the 1,590,299 requests that no fault excused. Its first three restores were run on the wrong machine.

## The second run

All 44 stories and both sets of episodes were played on 0e799d4, with seed 4101, each by its own run of the test binary. The machine had 32 cores, and a load of 200 to 670.
24 of the 46 passed at the first try. Most of the others were played again with the same seed, some twice or more, and 37 passed in the end.
Then 27 of the shorter stories were played on 6e229c0, with seed 4102, and all passed. No rounds and no episodes ran there.

| Commit | Runs of stories counted | Moves committed | Faults | Commands | Requests | Memories compared | Writes looked for on disks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0e799d4 | 56 | 311 | 540 | 3,921 | 684,327 | 280 | 98,557 |
| 6e229c0 | 27 | 27 | 54 | 604 | 75,347 | 27 | 16,925 |

The counts leave out the episodes, and the early tries of eight stories, whose output was overwritten. The rounds of minor faults, restarts and losses ended early on P21, and were played again with one round each.

**Ferry's faults**

- Bugs 12 (P64), 70 (P106) and 75 (P15) showed, as expected. Bug 74 did not.
- **P24, once, in `rounds-losses`.** A VM at sequence 1 was stopped, and the store was wiped. Created again 11 s later, with the same MAC on another host, it got sequence 1 again.
  The routes followed, and no request was lost to that. The wipe lost its record (bug 16). This is [bug 80](bug-80-a-sequence-given-twice.md).

**The audit's faults**

- P63, once: it recorded `ferry vm list` as exiting 0 with no output at all. It dropped output that it had not read within a second; cacf244 waits longer.
  P68 in `guests-stalled`, where `ferry events` exited 0 and no event was seen, looks the same. Neither cause was reproduced.
- P68 in `answers-health`: the last `ferry events` found no leader, and the audit took that for an empty list.
- P5, twice: `ferry audit` did not name a stray copy, but exited 1 and named that host as unanswered.
- P28, once: 58 requests were lost to a VM whose `ferry vm start` had not yet succeeded, and had said that an old route might keep its packets from it.

**Probably the machine's, but not shown to be**

- P29, over 400 times, mostly with no fault and often for unrelated VMs at one instant. One case is different, and not explained: in `guests-stalled`, a guest that was moved just
  after an 11 s freeze of its QEMU stayed silent for almost 10 s after it resumed, 2.2 s more than the audit excuses.
- P21 in all six stories of rounds and in `moves-copies-killed`, and P27 four times: agents did not answer in time. The three stories of rounds that went on had no such finding once the load fell.
- P22 once (1.0 s, in `guests-frozen-host`), and P49 once (a drain answered 14 s after its deadline, in `rounds-upgrade`).
- Several labs had no leading controller for up to a minute or more. In one, the store was founded five times in two minutes after all its members had restarted.
- P77, once: a guest did not show `disk-error` within a minute. It may not have filled its storage. It did at the next try.
- `moves-destination-dies` missed its 2 s deadline before it could strike, at three tries. It passed at the fourth, as the load fell.
- The stand-ins' episodes stopped at the third, with no leader. At the second try they all passed.

**A return after a wipe.** Twice, the store was wiped in mid-drain, and the drain was ordered again. `ferry undrain --return` then brought 4 of 6 VMs home, said "4 VMs", and exited 0.
The other two had left before the wipe, and so had no home, as P61 allows. The answer is true, but nothing in it says that homes were lost.

## Each promise

This is the result of the latest runs that tried the promise. "Held" means only that they found no case against it, and a note says how little of it
was tried. A promise that is not checked here may have a test elsewhere, and a bug in [the known issues](../README.md#known-issues) that these runs do not provoke.
A row that says "first run only" held then, and was reported broken in the second run, on starved cores.

| Promise | Result | Note |
| --- | --- | --- |
| B1, B2 | held | B1 was broken by bug 4 before its fix. Not domains. |
| B3, B4 | **broken**, as P11 and P13 allow | VMs were left in doubt, and died with their keepers (bug 14). Estimates were not checked. |
| B5 | held, in part | The order held. The 500 ms: as P22. |
| B6, B7, B10 | held | Outside the faults that P30 excuses. See P28 in the second run. |
| B8, B9, B11, B12 | not checked | Scale and milliseconds. |
| B13 | held | |
| P1, P2, P3, P4 | held | Also with a cleared run directory, a twin of a host, and a host that a wiped store forgot. |
| P5, P6 | held | |
| P7, P9 | held | One byte was changed in a prepared copy. |
| P8 | not checked | |
| P10, P11 | held | Also `recover --resume` over newer writes. |
| P12 | held | Refusals only. |
| P13, P14 | held | |
| P15 | **broken**, mildly; bug 75 | After the whole store has restarted, `recover` needs `--fenced` although the destination has rebooted. The first audit saw that too. |
| P16 | held | Since the fix of bug 74. |
| P17, P18, P19 | held | |
| P20 | held | Only that the VM is taken back, and moves again. |
| P21 | first run only | Then but for bug 74, and the store that was starved. TAPs were not counted. |
| P22 | first run only | At 600 ms, outside the faults that it excepts. |
| P23, P25 | held | P25 also after wipes and restores. |
| P24 | **broken**, mildly | A sequence was given twice after a wipe: bug 80. |
| P26 | held | Not the endpoint that stops reading. |
| P27 | first run only | Only that it exits 0 at rest. |
| P28 | held | The drop counters were not checked. |
| P29, P30, P31 | first run only, loosely | Only silences beyond the policy plus 450 ms were looked for. See "Not explained". |
| P32 | held | Only that a move with a late pause commits. |
| P33 | held | |
| P34 | not checked | |
| P35 | held | `spread` only. |
| P36 | held | Only that a policy is kept and obeyed, and that a move's own needs a reason. |
| P37 | held | Since the fix of bug 74. |
| P38, P39, P40, P41, P42 | held | |
| P43 | held | Since the fixes of bugs 45 and 74. |
| P44, P45, P46, P47, P48 | held | |
| P49 | first run only | No command hung in either. |
| P50 | not checked | |
| P51 | held | |
| P52 | held | Only for lack of room. |
| P53 | not checked | |
| P54 | held | Each of seven cuts twice, one way or both. |
| P55 | held | No round of the second run broke it. No story aims at the remainder of bug 38, nor at bug 73. |
| P56 | held | Closed hosts and `--exclude` only. |
| P57, P58 | held | `pause` and `cap` were used, and not judged. |
| P59, P60, P61 | held | In part: what the episodes check of preparations, windows and homes, and one refused schedule. |
| P62 | held | Only that nothing is started. |
| P63 | held | Also one disk lost while another member is behind. |
| P64 | **broken**, bug 12 | A restore rolls a running VM's policy back. The records of where VMs run were corrected. |
| P65, P66 | held | |
| P67 | held | Backups and restores. Not a new member, nor a full disk. |
| P68, P69, P70, P71, P72 | held | |
| P73, P74, P75, P76 | held | Images in memory, under emulation. No block devices. |
| P77 | held | Full storage only. |
| P78 | held | Only that no write is lost or repeated. |
| P79 | not checked | |
| P80, P81, P82, P83, P85, P86 | held | Of P82, only what `vm create` refuses. |
| P84 | held | Only that a moved guest powers off, and boots again. |
| P87, P89 | held | Also against VXLAN from an ordinary user of a host. |
| P88 | held | A forged IPv4 address only. |
| P90 | held | DHCP with no control plane, and IPv6 addresses. |
| P91 | held | Only that a virtual IP follows its VM. |
| P92 | held | Not floods. |
| P93 | held | Not the MTU. |
| P94, P96 | not checked | |
| P95 | held | Not an interface that returns. |
| P97, P98, P100, P102 | not checked | |
| P99 | held | Only that one VM which cannot converge is refused. |
| P101 | held | `--bandwidth` only. |
| P103 | held | From 4cce483 to a7b4ce4, one daemon at a time, under moves and drains, with one guest. |
| P104 | not checked | Daemons did renew during a rotation. |
| P105 | held | Not the attack of bug 72. |
| P106 | **broken**, bug 70 | Of the metrics, two were checked. |
| P107 to P114 | not checked | `ferry doctor`, `ferry trial` and libvirt. |
| P115 | held | Only callers with no certificate, at seven ports. |
| P116 | held | A viewer, with 14 commands. |
| P117, P118 | held | Only the attacks of the episodes' hostile host. |
| P119, P120 | not checked | |
| P121, P122, P123 | held | Of P122, only QEMU's user, capabilities and seccomp. Of P123, that a planted secret is not on the wire. |
| P124 | held | Not the impostor, nor the hash. |
| P125 | held | An operator, also through a restore and a wipe, and a host in a move. Not a store member. |
| P126 | held | The page only. |
| P127 | held | Only a revoked operator's token, and another VM's disk as a backing file. |
| P128, P129, P130 | not checked | Bugs 66 and 67 are about P128. |
