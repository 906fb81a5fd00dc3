# The audit's results

Independent reviews set Ferry against [the frozen list of promises](promise-list.md), with every node as its own process. This is the latest result, in the third round of fixes after 4cce483.
**No VM ran twice, no memory differed, no confirmed write was lost, and no request was lost without an excuse.** One commit, 496ad9e, had the whole audit. Later ones had the stories nearest to what had changed.
It found bugs [90](bug-90-tracking-that-was-not-tried.md), [91](bug-91-a-small-share-taken-for-a-crawl.md), [94](bug-94-a-refusal-that-does-not-add-up.md) and [96](bug-96-a-stall-without-an-end.md), all of which have since been fixed.
Earlier runs found bugs 70, 74, 75 and 80 to 83.

## Repeating it

    sudo make audit SEED=2 AT_ONCE=2

That plays every episode and story of `test/audit`, which is about an hour and a half of one lab. **Give each lab three quiet cores:** with two, the emulated guests fall behind, and with one, so does the audit itself.
Each promise that did not hold is a line with `broken at`. [The package's comment](../test/audit/doc.go) says how to play one story, and what a failed one keeps.

## What ran

Each lab had three or four cores of its own, on a busy machine. A lab has 8 agents, 3 store members, 2 controllers and 2 reflectors. The seed was 6101, and 6102 to 6105 for rounds that were played again.

| Ferry's commit | What | Runs | Failed |
| --- | --- | --- | --- |
| 496ad9e | Both sets of episodes, and all 92 stories that there were. Nineteen were new. | 104 | 9 |
| 1a556fd | Rounds with guests and with restarts, killed keepers, a domain's power cuts, missed writes, the doctor and the trial | 7 | 2 |
| 80169a7 | Rounds with losses, and stories of wipes, restores, revocations, domains and killed keepers | 24 | 0 |
| 5c6a587 | Both sets of episodes, three stories of rounds, and stories of guests, hosts, answers and limits | 20 | 1 |
| 7092ca3 | Stories of routes, restores, killed keepers, domains and deadlines | 16 | 0 |
| 0530851 | Five stories of domains, deadlines, doubts and restores | 5 | 0 |

Without the last row, the stories had 1,801 moves of the client's VMs, 1,890 faults, 19,142 commands and 3,913,416 requests. They compared 1,407 memories byte for byte, and looked for 315,200 confirmed writes on disks.

## Each failure

None was put down to the machine.

| Story | What | Whose fault |
| --- | --- | --- |
| `tools-doctor`, twice | P107 | Ferry's: bug 90. It has passed since the fix. |
| `limits-slowdown`, on 5c6a587 | P34 | Ferry's: bug 96. The story fails whenever its keeper is stopped within a stall. |
| `tools-trial`, three times | The trial's first move was refused. | Ferry took the guest's boot for a rhythm of bursts, which breaks no promise. One refusal's numbers were bug 94. **The story can still fail so.** |
| `tools-trial`, twice | The guest did not boot. | The audit's: it loaded two modules in the wrong order. |
| `limits-steering` | P58: a move began after `ferry pause`. | The audit's. The source's log shows that the move had begun 3 s before. A move reports `copying` only some way into its first pass. |
| `domains-power-cuts`, twice | P27: `ferry audit` exited 1 at rest. | The audit's. In the record that was read, it asked 0.8 s after a recovery. The definition that Ferry reported was really there, and was cleared 0.1 s later. |
| `guests-keepers-in-moves` | P57: a pause before its window | The audit's. The keeper was killed before it wrote its pause down, and the judge took an earlier job's pause for it. |

## Checks that were changed

- **P4 and a reboot that a later leader finishes** (ba73623, 7ef1ba7). P4 forbids a boot unless an operator asks, and an operator had asked. So the check was wrong, which gave any failed command 20 s.
  A reboot now has those 20 s outside faults, for one boot, unless a stop, a deletion or a loss of the store came between.
- **Rest** (558831c). A fleet is not at rest while a domain has a second definition. That must go within the same minute as everything else.
- **P57** (7d5b4b5). A pause from before the VM was last on another host is not taken for its present one.

## Each promise

This is the result of the latest runs that tried the promise. "Held" means only that they found no case against it, and a note says how little of it was tried. A promise that is held or not checked
here may have a test elsewhere, or a bug in [the known issues](../README.md#known-issues) that no story provokes.

| Promise | Result | Note |
| --- | --- | --- |
| B1 | held | Also for domains. Bugs 4 and 77 broke it before their fixes. |
| B2 | held | Bug 15 broke it before its fix. Only VMs that are small enough to be read in a pause, and no domains. |
| B3, B4 | **broken**, as P11 and P13 allow | VMs were left in doubt, and stand-ins died with their keepers (bug 14). A guest outlived its keeper in each phase, at each end, but for a doubt at the commit, which the story allows. Estimates were not checked. |
| B5 | held, in part | The order held. The 500 ms: as P22. |
| B6, B7, B10 | held | Outside the faults that P30 excuses, and as P28. |
| B8 | not checked | Its scale needs many machines. |
| B9 | held for a stand-in, with no fault | Sixty moves, three times. The longest silences were 25, 27 and 102 ms; a VM that did not move shared at least 52 ms of the last. See P29 for faults. |
| B11 | held, in small | 12 VMs among 400 endpoints and 12,000 routes. No request was lost with one or both reflectors lagging. |
| B12 | held, in small | Sixteen writers of 12 MiB, at a fortieth of the rates. Their memory was sent 2.2 times, and the longest pause took 7 ms. |
| B13 | held | |
| P1, P2, P3, P4 | held | Also with a cleared run directory, a twin of a host, and a host that the store, the controllers and the other hosts had all forgotten. |
| P5, P6 | held | |
| P7, P9 | held | One byte was changed in a prepared copy. |
| P8 | held | One missed write, before the fix of bug 15. |
| P10, P11 | held | Also `recover --resume` over newer writes. |
| P12 | **broken** (bug 94), and fixed | A refusal gave numbers that were within the policy. Only a unit test has tried the fix. Refusals, and aborts at the deadline. |
| P13, P14 | held | |
| P15 | held | Since the fix of bug 75. |
| P16 | held | |
| P17, P18, P19 | held | |
| P20 | held | Only that the VM is taken back, and moves again. |
| P21 | held | TAPs were not counted. |
| P22 | held | At 600 ms, outside the faults that it excepts. |
| P23, P25 | held | P25 also after wipes and restores. |
| P24 | held | Also after wipes (bug 80). |
| P26 | held | Not the endpoint that stops reading. |
| P27 | held | Only that it exits 0 at rest. |
| P28 | held | No request was lost without an excuse, by stand-ins or guests. The drop counters were not checked. |
| P29, P30, P31 | held, loosely, but for bug 96 | Only silences beyond the policy plus 450 ms were looked for under faults. P30 does not list the stopped keeper of bug 96. |
| P32 | held | Only that a move with a late pause commits. |
| P33 | held | |
| P34 | **broken** (bug 96) | Only if the keeper is stopped in a stall. It held at 0, 0.2, 0.5 and 0.7, and with the agent frozen or killed. Stand-ins only. |
| P35 | held | Also `spread_racks`, with two VMs that race for one rack while the leader fails. |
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
| P53 | held | Also under a low cap, where 20 attempts were made for 8 VMs until bug 91 was fixed. |
| P54 | held | Each of seven cuts twice, one way or both. |
| P55 | held | |
| P56 | held | Closed hosts, `--exclude`, and five VMs that race for hosts with room for two. Not promised time. |
| P57, P58 | held | Also `pause` and `cap`, through a change of leader. |
| P59, P60, P61 | held | In part: what the episodes check of preparations, windows and homes, and one refused schedule. |
| P62 | held | Only that nothing is started. |
| P63 | held | Also one disk lost while another member is behind, and a list of members that keeps no sound disk (bug 76). |
| P64 | held | Since the fix of bug 12. |
| P65, P66 | held | |
| P67 | held | Backups, restores, a full disk on each member, and a member that is replaced with new keys. |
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
| P96 | held | 24 moves, twice, with one reflector failing, and no ping lost. FRR advertised a VM's MAC, and got nothing by it. Older routes were looked for in its kernel, and not on the wire. |
| P95 | held | Not an interface that returns. |
| P97 | not checked | Scale. |
| P98 | held, in small | As B11, and as P22. Only the eight real hosts' routes were timed. |
| P100 | held, in small | A drain took 263 of an uplink's 300 Mb/s, with and without priorities, and no request was lost. |
| P102 | held | Not the hour. |
| P99 | held, in small | As B12, and one VM that cannot converge is refused. |
| P101 | held | `--bandwidth` only. |
| P103 | held | From 4cce483 to 496ad9e and to 5c6a587, one daemon at a time, under moves and drains, with one guest. |
| P104 | held | |
| P105 | held | An old certificate gets no renewal and no token after the switch (bug 72). |
| P106 | held | Also a member with a full disk. Of the metrics, two were checked. |
| P107 | **broken** (bug 90), and held since its fix | The doctor with no tracking, no direct I/O and a full disk, but no NFS. A trial with lost requests, and with a changed disk. |
| P108, P110 | held | An emulated domain of one boot sector, with a kill, a freeze or cut, and a power cut at each end in each phase. Also the commands of bugs 26, 71 and 77. |
| P109 | held | Only that the report says so. |
| P111 | held | Only the routes. That domain answers no packets. |
| P112 | held, loosely | A policy of 1 s under six faults in the pause, which took at most 0.51 s. The opening of a window, and not its end. For `spread`, only placement. |
| P113, P114 | held | |
| P115 | held | Only callers with no certificate, at seven ports. |
| P116 | held | A viewer, with 14 commands. |
| P117, P118 | held | Only the attacks of the episodes' hostile host. |
| P119 | held | One lie, after a restore and after a wipe. The store refused it. |
| P120 | held | Only what a host writes into its own record. |
| P121, P122, P123 | held | Of P122, only QEMU's user, capabilities and seccomp. Of P123, that a planted secret is not on the wire. |
| P124 | held | Not the impostor, nor the hash. |
| P125 | held | An operator, also through a restore and a wipe; a host in a move whose source is cut off; and a store member, whose vote no longer counts. |
| P126 | held | The page only. |
| P127 | held | Only a revoked operator's token, and another VM's disk as a backing file. |
| P128 | held | The lab failed a wrong expectation, a killed VM, a frozen VM and dropped packets. No second copy, changed memory or stale route was planted. |
| P129 | held | After SIGKILL, SIGINT and an ordinary end. |
| P130 | held for seeds | Three seeds, with one core and with four. The `sh` blocks were not checked. |
