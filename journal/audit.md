# An independent audit

**Decision.** Ferry has a second set of safety checks, which shares no client, fault injection or judge with the lab.
Repeated audits with it found nine bugs that the lab had missed, and reviewed every check that had been loosened after a
failure.

The lab's judge was written beside the code that it judges, so the two could share a blind spot. This audit was written from
the promises alone, with its own client, faults and checks. It is `test/audit`, and runs with the other tests.

## What is promised, and how it was checked

The audit takes only a running fleet from `ferry lab up`, and drives it with the operator's own commands. It has two fleets, which
play the same kinds of episode: eight stand-ins, and three Linux guests under QEMU. The guests have raw or qcow2 disks, and are on two tenants'
networks with the same addresses. They run the audit's own program, and the lab only packs it into an initrd. This command repeats all of it:

    go test ./test/audit -v -timeout 1h -args -seed N -for 20m

Without its arguments it plays only the written episodes, as CI does.

| Promise | Made in | Evidence |
| --- | --- | --- |
| One running copy | promises, 1 | `/proc`, every 10 ms: once a copy has sent a frame, no earlier one sends another or changes a byte. A guest's bytes are compared once a second |
| Identical memory | promises, 2 | each move is held at `committed`, and the two memories are compared byte for byte, with no digest |
| No confirmed write is undone or repeated | promises, 3 | a client adds 1 to each VM's counter every 5 ms. Only `ferry recover` may set a stand-in's back, and nothing a guest's |
| What a guest has flushed is on the storage | qemu | a guest logs each request on its disk and flushes before it replies, and reads the last sector back. After a power cut it boots and counts on from its log. At the end the audit finds every confirmed request in the image, and runs `qemu-img check` |
| Never lost | promises, 3 | a VM may vanish only if the audit killed the copy that owned it, and not while its move was unsettled |
| Routes converge, and never go back | promises, 4 | each host's kernel table. No sequence leads to two hosts, and at rest all agree with `/proc` |
| Loss | promises, 5 | under 50 ms of requests per move, with no fault or with one store member, controller or reflector lost |
| Losing one of those costs no move | promises | every move commits |
| IPv6, virtual IPs, broadcast and multicast are neither lost nor doubled | promises, 5; networks | an echo of each kind goes to every guest every 20 ms. None may be lost under the faults of the row on loss, and none may be answered twice under any fault |
| No tenant hears another; a guest cannot forge its address | networks | every echo names its tenant, and guests and clients both report a foreign one. Guests send a tenth of their IPv4 replies again from an address that is not theirs |
| DHCP works after moves, with the control plane down | networks | guests have their addresses only from BusyBox's DHCP client and from router advertisements. With every store member, controller and reflector killed, each must answer, and get its lease again |
| No VM is paused outside its window | maintenance | every pause of a scheduled drain or return is set against the times that the audit ordered. Some windows last 5 s, and a host, the controllers or the store are away until about their end. A pause may begin 500 ms late |
| *Safe to power off* is true | maintenance | `ferry host check` is asked again and again during each drain and scheduled return, and each yes is set against `/proc` and the tables. Before each return the rack's power is cut at the first yes, under the rows on loss |
| A return takes each VM home | maintenance | `/proc`, against where the VM was before the drain |
| A hostile host takes no VM and no traffic | threat model | with a host's certificate, at any phase of others' moves: 14 kinds of forged write, three false routes to each reflector, and an offer that poses as the source. No write or offer may succeed, no route may lead to it, and it excuses no loss and no failed move. A VM's former host tries the same once, and replays its old record |
| Answers are true | README | `committed`, `aborted`, `refused`, `lost`, `drained` and `ferry vm list`, against `/proc` and the tables |
| Nothing is left over | lab | after each episode every VM has one copy, answers, and is listed as running |

[A later section](#after-preparations-numbered-pauses-and-relays) has the rows for preparations, late pauses, lasting cuts and policies.

An *episode* is one move, three moves, a drain or a return, under up to four faults that land on a phase or at a time. The audit kills,
freezes, cuts off (one way, both, or from one peer) and cuts the power of agents, store members, the whole store, controllers
and reflectors, which come back with their own, an old or an empty disk. It also kills and freezes keepers, and runs
`ferry recover` at bad times.

The audit does not check these promises. Each rests on the tests of those who wrote the code.

| Not audited | Checked by |
| --- | --- |
| Milliseconds (`max_silence`, the 500 ms of routes, estimates), `max_slowdown` and `spread` | the lab's judge |
| KVM, vhost-net, NFS, and storage that is slow, full or failing. The audit's disks are in one machine's memory | `test/hosts`, `test/diskfaults_test.go` |
| A power cut that drops unsynced writes | no test in the lab |
| Routers, FRR, DHCPv6, and a virtual IP's failover | `test/network_test.go`, `test/hosts` |
| Windows under a wrong clock, and the window of a drain with no `--at` | the controller's tests and the simulation |
| A hostile host that is a move's source or destination, that has an old permit after a restore, or that lies to a controller; tokens, revocation and quotas | the tests that [the threat model](../docs/threat-model.md#what-is-covered) names |
| libvirt's domains | `test/hosts`: see [what that shows](#what-the-real-hosts-show-of-libvirt) |

We planted two bugs to show that the audit can fail. With a source that resumes on a timeout, it reported two copies and an
undone write. With the last pass left out, it reported memories that differ.

## What the audit found

Reading the code came first, and suggested most of these bugs. The episodes then reproduced all but the second.

| | Fault | What went wrong | Fix |
| --- | --- | --- | --- |
| 1 | The store is wiped and the controllers restart, while one agent of the rack is down | *Drained* and *safe to power off*, with two VMs running there. Nobody knew of the host | A host that routes lead to, and that the store lacks, blocks every power-off, and the drain exits 1 (738e5f7, 470a1c5) |
| 2 | The store answers slowly while a move is being opened | A retry could leave an abort in flight and then go ahead. Landing late, it would have the source resume beside the destination | No claim between trying to open and going ahead (e64e481). Found by reading only, and has no test of its own |
| 3 | The destination's hypervisor dies as it resumes | The agent settled a dead copy, and the source deleted the whole one | It asks the keeper first (9fda63f). The VM is then in doubt, and can be recovered |
| 4 | The store is rewound while a VM's host is silent | A running VM was listed as `lost`, and its move refused for that | A restored record proves nothing until every host has reported (b42aa90) |
| 5 | The store is rewound in mid-move | `refused`, which says that nothing was changed, though the VM had moved | A job that was lost is started again, or the command fails and says so (1755077) |
| 6 | A VM is deleted while its last source's agent is down | The released copy stayed for good | It goes with its VM (4be7c34) |
| 7 | A deadline passes while the move is being opened | The swap landed after the abort had looked, and the VM was listed as `moving` for good | A claim first sees that swap through. It came up once, by a race, and has no test of its own |

The first fix for bug 1 was itself wrong: a host that registered between the two halves of the check passed both. The next run caught it.

Left as they are:

- After bug 1, the job's own outcome is still `drained`. The command's exit code and the power-off check tell the truth.
- A job whose only VM was in doubt ended `aborted`. (It has since been made to end `in-doubt`.)
- Bug 7 can still happen if the agent also restarts in those milliseconds.

## Runs

On four cores of a shared machine, with the direct handover and fixes 1 to 6:

| Seed | Faults | Moves committed | Memories compared | Requests | Lost, of those with no excuse | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 111 | 117 | 119 | 223,904 | 0 of 10,680 | passed |
| 3 | 139 | 149 | 158 | 309,321 | 0 of 14,459 | passed |
| 4 | 92 | 88 | 92 | 313,408 | 0 of 24,641 | found 7 |

No run saw two copies, a differing byte, an undone write or a route that went back.

## The judge, against the table of excuses

The judge follows [the table of excuses](../docs/scenarios.md#what-a-fault-excuses), but at the time was more lenient in four places.

- The table excuses an endpoint *while* it is away. The judge goes on until that endpoint's next route for the VM, for up to
  10 s. That route is often the awaited one, so after such a fault the limit is in effect 10 s, not 500 ms. The report shows
  it as `recovery_ms`.
- A destination that fails after saying that it is whole, and before `committed`, counts as having committed. No phase lands in that
  round trip. [The promises](../docs/promises.md) say so; the earlier handover took the VM back there.
- Requests that followed an old route to a dead host have no excuse in the table. They fail a strict run, and are waived by
  `--judge safety`.
- A request is excused if a fault struck within the same silence, up to 1 s after it was sent.

## Checks that were changed after they had failed

| Commit | Change | As strict? |
| --- | --- | --- |
| 6daf27f | An endpoint that is 600 ms late after a thaw went from broken to excused | No: the first point above |
| 0bd577e | An in-doubt move counts as committed | No: the second. Its two planted bugs are as strict as before |
| 8dc76f6 | Loss on an old route became lateness | Only in strict runs |
| 8c78197 | A request may wait 1 s for its excuse; a dead VM's open record is no leak | No, though the silence is still judged |
| d121c43 | The soak no longer recovers VMs | No. The rollback that failed it is allowed, but recovery under random faults is now tried only here |
| b78fd98 | A client that never returns is not excused; one that does has 10 s for 5; an in-doubt answer has 2 s more | Stricter in the first, looser in the others |
| d6a5e1a | A copy that starts within 250 ms of its host's power cut dies by that cut | Looser by the lab's own delay in stopping a machine. Justified |
| d75872b | A link is held to its rate only while it has one | Yes |
| 949cb82 | Fewer labs share a core | Yes: no limit changed |
| bade1df, 1bc1a7a, 9a48963, 0b31934 | Less excuse for lag; dropped routes fail; a harder soak; a sharper wait | Stricter |

No seed was changed.

## A second look, at the end

An independent audit, again by a reader who had written none of Ferry, repeated the episodes at 1cd3d27. Each seed was run
once, side by side on eight cores.

| Seed | Drawn | Faults | Moves committed | Memories compared | Requests | Lost, of those with no excuse | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4, which had found 7 | 50 | 130 | 147 | 153 | 260,055 | 0 of 16,336 | passed |
| 56531, drawn afresh | 30 | 88 | 93 | 108 | 208,254 | 0 of 26,199 | passed |

Fixes 2 and 7 were read, and hold. A move goes ahead only after a claim that left no move open, and a late swap compares a value
that never recurs. They still have no tests: bug 7 is a race, so a pass with seed 4 says little about it.

| Loosened | Was the old check wrong? | As strict as the table? |
| --- | --- | --- |
| A power cut takes 250 ms (d6a5e1a) | Yes: it blamed Ferry for the lab's delay | Yes |
| A move's sequence shows its source's (5a38c27) | Yes: the lab can miss a claim | Yes. The sequence is the agents' word, but order is checked apart from it |
| A dead VM's open record is no leak (8c78197) | Too strict: it books nothing, and the VM shows as `lost` | Yes: its death is still judged |
| A request may wait 1 s for its excuse (8c78197) | Only on a stalling machine | It was not. Only probers' silence is judged, so a tenant could lose a second's requests unseen. That now fails a strict run (3170887) |
| 3 s for a restarted service (f4bfb75) | Not for agents: their fault ends only once they have caught up | For agents it now is (3170887). **Not for reflectors**, which keep the 3 s |
| The commit's digest, when the store is gone for good (8a28fdb) | No: the source has its copy, and never hashes it | **No.** The report says so. The cure is in the agent, and was not made |
| In doubt counts as committed (0bd577e) | No | **No**, for one round trip. The direct handover needs it |
| Loss on an old route is lateness (8dc76f6) | No | In strict runs |
| The forwarder's senders wait at half a TAP (837e16c) | Yes: a starved reader is no lost redirect | Every frame is still counted, but the rate is not kept: 59,330 frames in one run of 2.4 s. It now fails if none is handed over |

After the two changes, four strict runs with 120,000 routes passed (an endpoint killed and crashed, a destination killed, both
reflectors crashed), as did three rows of the fault matrix and the two soak records that had once failed.

One more allowance had not been written down. A fault that restarts a service lasts until the service is well, for up to 20 s,
and `recovery_ms` counts from then. With both reflectors off for 2 s, on four cores, a route took 7.0 s and the recovery read 141 ms.

[The promises](../docs/promises.md) had left out that the digests are Ferry's own word, that the tests judge no milliseconds, and
four conditions: a hypervisor's death, an old route to a dead host, restarted reflectors, and a destination that can reach
neither its source nor the store. They now say so.

## What was fixed after the second look

| Left open above | Now |
| --- | --- |
| After 1, the job's outcome was `drained` | A drain asks its hosts where their routes lead, beside its moves. While they lead to a host that the store lacks, or to one of its own that has not said what it runs, it waits; at its deadline it ends `partial`, and names the host. The audit no longer excuses a wrong `drained` for its exit code. The price: a forgotten host of *another* rack holds the drain up too, since nobody knows its rack |
| 2 and 7 had no tests | `agent/send_test.go` opens a move under 1,296 stories, in which each of four swaps is answered, lost, unanswered or late. With fix 2 taken out 104 of them fail, and with fix 7 taken out 405 |
| 7, if the agent also restarts | An agent that is asked about a move that it does not know claims the VM again, which closes the move. This has no test |
| No whole-memory check with the store gone for good | The source makes it 250 ms after letting go, if the move has not ended by then. The judge's allowance is gone, and so is that for a source that is cut off |
| 3 s for restarted reflectors | Gone: [it hid a bug](catching-up.md#after-a-power-cut) |
| `recovery_ms` counted from when a service was well | It counts from the restart. The service still counts as down until it is well |

## A third look

Another independent reader went through every commit from 8883697 to ccefebd, and played episodes aimed at what they had changed.

| | Fault | What went wrong | Fix |
| --- | --- | --- | --- |
| 8 | The store is rewound, and the agent that now has the VM is down | *Aborted, stays on r0h1*, of a VM on r1h0. A move with no `--to` ended `committed`, with nothing moved. One of the written episodes showed the first, for some placements | A job takes a VM's origin only from a record that its host has vouched for (6581cc3) |
| 9 | As 1, and the rest of the rack has rebooted | *Drained* and *safe to power off*, with two VMs running there. Only the rack's own hosts were asked for their routes | A host in each of three other racks is asked too (d981e46). If none of them remembers, nobody can; the runbook says so |

Each has a test that fails without its fix. These runs came after both, on two to four cores of a busy machine, with seeds drawn afresh.

| `go test ./test/audit -v -timeout 1h -args -drawn 50 -seed` | Commit | Faults | Moves committed | Memories compared | Requests | Lost, of those with no excuse | Result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 128401 | d981e46 | 137 | 147 | 157 | 309,828 | 0 of 10,449 | passed |
| 207214 | ccefebd | 139 | 135 | 144 | 275,853 | 0 of 18,833 | passed |

`ferry lab soak --labs 1 --moves 1200 --faults 150` at ccefebd, from seed 1435899196, made 1,281 moves (1,161 committed)
under 182 faults, and no round failed. Nor did one in a soak at d981e46, from seed 66785083, that was stopped for time after
1,075 moves and 139 faults. Round 1435899197, which wipes the store, made only 31 moves and kept no logs, so why is not
known. Played again it made 155.

| Check that was changed | As strict as the scenario format? |
| --- | --- |
| A released copy is no leak if its destination is harmed (e8acca1) | **It was not.** Nothing else checked that the source of a destination that is dead for good says `in-doubt`. It now holds only for one that is cut from the store (7adc9b8) |
| Only writes that are given up count as slowdown (d6ef717) | Yes: a writer may make up 10 ms. One that gets no turn still shows |
| Loss on an old route counts towards its move's 50 ms (73a17b1) | Yes, to the letter. It is looser than the judge was |
| Hosts without power are declared down before `power_off` (db666dc) | Yes: the declaration is true, and a copy on a live host still blocks |
| With no controller at a step's deadline, the hosts give its outcome (026e1f3) | The format does not say. The lab never makes up `drained`, but no longer hears Ferry's own late answer. The audit does |
| Clients listen for up to 3 s after a run (9f14932) | Yes: a late reply is silence, and not loss |
| No 3 s for reflectors (1b4500b), the whole-memory check with no store (d332673), a Linux guest overwrites its memory twice (50bf5d7), the liar's route is seen to spread (b098d30) | Stricter |
| A test waits to connect (27def55), or for a restored store (53b6d6b); fewer tests share a core (a023a1c, 533c85e) | Yes: no assertion, fault or seed changed |
| The jobs' tests have their own clock, and a store in memory (6cb4781) | The same assertions. The real store now meets the runner only in labs |
| The stop rule's floor (117b90f) | It follows a change of the rule, and no limit moved |
| A stand-in's writer answers a neglected frame (563bb65) | Safe: a pause waits for it. But it changes the workload, so silences from before it are not like for like |

Reading found nothing wrong in the mapped writes, the agent's brief real-time priority, the reflector's interrupted round (it
ends only after a whole turn with no new route, so no peer misses a route or a Confirm), the early whole-memory check or the
ledger's clock. It left one doubt, not reproduced: a QEMU whose full ring gains room just before it obeys `stop` might still
be given its last frame twice.

Not checked here: milliseconds, deadlines, QEMU guests, clocks that differ, separate machines, and a power cut that drops unsynced writes.

## After the last fix

A fourth independent reader repeated the check at 3323988, once, side by side on sixteen cores of a busy machine.
`go test ./test/audit -v -timeout 15m -args -seed 263873 -drawn 50` passed: 145 faults, 145 moves committed, 154 memories compared,
294,273 requests, and 0 lost of the 8,919 with no excuse. `ferry lab soak --labs 1 --moves 1000 --faults 130`, from seed 387235664,
made 1,144 moves (1,080 committed) under 141 faults, and none of its 8 rounds failed.

3323988, 6581cc3 and d981e46 are right, and each one's test fails with its fix taken out. 7adc9b8 and 50bf5d7 are stricter than what
they replaced, and 23533af changes no check; those three were only read, but for the leak check's unit test. Two reservations. The
governor also takes an even writer for skewed if its working set is small (0.3 of 1 GiB at 1,800 MB/s), or if it stalls for 10 ms
while it is measured; that only throttles it less. And 7adc9b8 still excuses a destination that is cut from just one store member.

One of three extra runs, made beside the others, failed; e86bf26 has since mended it. The first step of `faster-than-the-link`, with
`patient` alone (seed 107356497), was refused though its policy allows the move. The VM was measured at 982 MB/s, of its 1,800.
`Estimate` tried only the slowdown that the first 64 ms called for, here 0.12, and never the 0.63 that it may. The profile was not kept,
but a made-up one with a stall of 40 ms was refused too, and fitted at 0.63. No promise was broken, and the governor had no part in it.
The other two runs, with a working set of 0.25, committed: one with 3323988 and one without.

A fifth independent reader repeated the check at cbda115, which has e86bf26, once and in the same way:
`go test ./test/audit -v -timeout 12m -args -seed 5599 -drawn 50` passed, with 161 faults, 148 moves committed, 158 memories compared,
293,183 requests, and 0 lost of the 12,503 with no excuse. `ferry lab soak --labs 1 --moves 1000 --faults 130`, from seed 183011203,
made 1,158 moves (1,078 committed) under 137 faults, and none of its 8 rounds failed. By reading, e86bf26 is right: it changes only
forecasts that did not fit and stays within `max_slowdown`, though a VM that it admits is stalled for at least nine tenths of that even
if less would do; the refused scenario was not run again.

## After the work on stalls

An independent audit read every change from 2797cec to 202095b, and then ran these once at 202095b, side by side on eight
cores of a busy machine.

| Command | Seed | Faults | Moves committed | Result |
| --- | --- | --- | --- | --- |
| `go test ./test/audit -v -timeout 12m -args -seed 35968 -drawn 50` | 35968 | 145 | 123 | passed: 134 memories compared, 307,543 requests, and 0 lost of the 12,441 with no excuse |
| `ferry lab soak --labs 1 --moves 1000 --faults 130` | from 1976993436 | 144 | 1,206 of 1,256 | none of 8 rounds failed |

The first table above still covers all five promises, but for the 500 ms and the refusal of a move that would be late. Those, the policies
and QEMU guests rest on the lab's judge. No VM in these runs was large enough for more than four channels.

| Check that was changed | As strict? |
| --- | --- |
| The property tests' seed, and the throttle test's, were fixed (94d8122) | **It was not**: every run tried the same cases. Undone (a80342a), after 120,000 fresh cases of each property and 5,000 runs of that test had passed |
| The governor's tests (a7a622f, ca8bcb6) | **They were not.** Nothing tested the guard for a skewed guest, or one that catches up under a policy of 0 or 0.2. The old cases are back, and pass (ff11b42) |
| A writer was profiled until it was seen (94d8122) | **It was not**: one right look in a minute would do. Now only the writer's own count of lost writes excuses a miss (4000d1b). That passed 80 runs under 183 stalls, and failed with a blind look planted |
| A VM dies by a power cut if the lab found it alive (fa7a7bf) | To the letter of the table, and stricter on one that had just died. **Looser** under `--judge safety` on one that hung for the last 250 ms to 1 s, and in giving the lab as long as it took to cut the power |
| Three planted bugs have two moments (b73ec8b) | Stricter on Ferry, which must pass both. **Looser** on the judge, which need catch only one. In one run both moments showed, for all three |
| A daemon's health, a leader and a ping are waited for (c620986); a dropped greeting is passed over (94d8122) | The same assertions. A first refusal now goes unseen |
| Ping's socket (dc1e1e9); the tests of a move's connections and of a link's priorities (94d8122) | Yes |
| Two threads probe (e208563) | Yes: a missed turn only lengthens a gap. Silences from before it are not like for like |
| Guests boot on one CPU (4cf8028) | Yes, once booted. No test asserts that the other CPUs start; checked once, they had |
| The test of every byte has 32 channels, where it had 4 (ad4bc2e) | Yes, and it passed. It follows the copy engine's maximum |

Reading found nothing in the product's changes that breaks a promise. But the protocol is still 1, and an agent from before
ad4bc2e refuses more than four channels. During an upgrade, a VM of 10 GiB or more cannot move to such a host from a newer
one with ten cores or more.

Another independent reader repeated both commands at c03ab03, once and side by side on eight cores: the audit, with seed
26397, passed with 140 faults, 162 moves committed, 175 memories compared, 283,826 requests, and 0 lost of the 15,325 with no
excuse. The soak, from seed 1795663717, made 1,187 moves (1,124 committed) under 144 faults, and none of its 8 rounds failed.
By reading, c03ab03 cannot deadlock or lengthen a pause: the channel whose turn it is still wakes for a new rate or a
cancelled pass, no channel sends while it holds the turn, and the last pass is not paced.

## As a hostile host and a careless operator

After the fixes for wrong answers and security holes, an independent reader attacked them on installed machines: network namespaces
set up with `ferry init` and `ferry join`. One host ran an agent that was changed to lie in its record, its status, its profiles and
its progress. The operator mistyped names, forgot steps, mixed up two clusters, and followed every cure in the runbook literally, with
certificates that had really expired. The audit did not try real NFS, real systemd, revocation on Raft's port, a full disk under the
store, or a hostile stream of pages.

| | What went wrong | What became of it |
| --- | --- | --- |
| 1 | `ferry revoke` reported success for a name that nobody had | It refuses, unless given `--force` |
| 2 | A forgotten `host down` gave a false *safe to power off*, and hid an endpoint that lagged | The controller takes the declaration back once the host answers that it has VMs. The check warns of VMs that it takes on trust |
| 3 | One 16 KiB answer from a host took a controller from 70 MB to 6.4 GB | Answers are bounded. The same answer now leaves it at 69 MB |
| 4 | No command stopped a copy that had outlived `host down` and `vm delete`, and after a wipe that copy could claim the record | `ferry vm discard` stops it, and it can no longer claim |
| 5 | A host's text reached the operator's terminal, and the commands that Ferry suggests | Addresses are parsed, VMs' names keep only a name's characters, and control characters are dropped |
| 6 | `store restore` took another cluster's backup, and a restore was dropped if the other members started first | A backup names its cluster. **The second still happens**, but the command warns of it |
| 7 | A host could inflate itself while cordoned, and take any address. With a forgotten host's address it made another rack *safe to power off* | A new address needs a cordon, and `uncordon` shows the most memory on offer. An address explains routes only once its agent has answered there, **with one exception**, below |
| 8 | Two pieces of advice were wrong: to drain a host that may be lying, and to check the reflectors after `host remove` | Both are reworded. The agent still cannot tell the second cause from a reflector that is down, and names both |
| 9 | Nothing cured the expiry of the controllers', the store's or the only operator's certificates, and `ferry token` hung | `ferry reissue` signs without a running cluster, and keeps a revoked holder revoked. Calls for tokens time out |
| 10 | With the `max_silence` that a refusal suggested, every attempt aborted, and the job blamed its deadline | See below. The job now names the abort |
| 11 | A VM whose move had lost both hosts showed `moving` for ever | Once the destination is declared down it shows `lost`, and boots with `--fenced` |
| 12 | A harmless route failed `ferry audit` for ever. `explain` and `recover` said too little of a VM in doubt, a job that retries, and a stuck keeper | The audit exits 0 once the route's host has reported or is declared down. The commands say all three |

**The first guess about 10 was wrong.** The forecast was 1.3 s and each pass took 1.9 s, so the profile seemed to be extended too low. But
the forecast is of what is dirty after a pass, and the stop rule goes by the whole pass. For a VM that outruns its path, that is up to
twice as much. The forecast now goes by the pass too, once passes stop shrinking. The test for that then found a second cause: passes
that fitted the policy but took over about 0.2 s counted as stuck before they counted as a floor, so the move gave up whatever its
`max_silence`. The refusal now suggests 4.8 s where it had suggested 3.3 s, and the move commits. It took 9.6 s against an estimate of
6.4 s, because the stop rule waits for more passes than the forecast does. That is left as it is.

**The exception in 7.** A controller that has never heard a host believes its address if the ledger gives it VMs. Otherwise, after a change
of leader, every dead host would hold up the drains of all other racks. So a hostile host with VMs of its own can still hide a forgotten
one, if it lies from its first registration after a wipe. [The threat model](../docs/threat-model.md) says so. Comparing the number of
routes to each address with the ledger might close it.

**Playing the audit's scripts again** after the fixes found two that were incomplete, and both are now mended. For 2, the declaration was
taken back only once a second, and the script stopped the agent sooner. For 5, the new advice to run `ferry vm discard` quoted the name that
the host had chosen. For 9, the certificates of three store members, the controller, the reflector, a host and the only operator were expired
together. The runbook's steps brought them all back, and the host's VM then moved and answered.

The audit also read the tests that the fixes had changed. All were as strict or stricter, with two exceptions. The installation test's timeout
went from 6 to 8 minutes. One row of `TestWhichProfileIsPlannedBy` went with a rule that was deliberately removed.

## After preparations, numbered pauses and relays

An independent reader extended `test/audit` to what had been added since the last audit.

| Promise | Evidence |
| --- | --- |
| A prepared copy is identical at the commit | The rack is prepared, its VMs write for 2.5 s under faults, and then it is drained. The bytes are compared as for any move. Two more VMs write slowly, so that most of their pages are deferred or left alone |
| A preparation pauses and moves nothing | No agent reports a pause before a move is ordered, and without faults no request is lost. `prepared` means that `/proc` shows a second copy of every VM in another rack |
| Nothing is left over | After a drain, a cancellation or a deletion, each VM has one copy and one keeper, no job holds room, and each host's memory in use is that of its VMs |
| A late pause costs no move | A move is held at `paused` or `transferred` past its limit, and must commit. Other faults can land on the next pause |
| A drain finishes through a lasting cut | Both racks are cut off from the whole store until the drain has answered `drained` |
| A move obeys the latest policy | A VM arrives with a `max_silence` of 10 minutes, which is then lowered to 500 ms. Its next move is held at `paused` until the client hears it again |

We planted two bugs to show that these can fail. When the catch-up pass forgot the deferred pages, all three memories of the first prepared drain
differed. When the source kept the policy that its VM had arrived with, the move failed. That took two planted lines, because either of two
would have brought the new policy.

Each of these was run once, side by side on a busy machine. None found a defect in Ferry, and none lost a request that no fault excuses.

| `go test ./test/audit -v -args` | At | Faults | Moves committed | Prepared | Paused again | Memories compared |
| --- | --- | --- | --- | --- | --- | --- |
| `-seed 9444 -drawn 50` | 2076d1d | 155 | 174 | 48 | 37 | 187 |
| `-seed 31402 -drawn 0 -write-for 9s`, with 18 written episodes of faults on a preparation | 6d38cbe | 20 | 79 | 63 | 34 | 80 |
| `-seed 21862 -drawn 50 -write-for 6s -only moves:` | 30e97d0 | 127 | 152 | 35 | 41 | 166 |
| `-seed 32471 -drawn 50` | 2bce275 | 171 | 262 | 120 | 122 | 276 |

| `ferry lab soak --labs 2 --faults 500` | At | From seed | Minutes | Faults | Moves committed | Rounds failed |
| --- | --- | --- | --- | --- | --- | --- |
| `--moves 4000` | bf37b17 | 626743055 | 10 | 536 | 3,779 of 4,163 | 0 of 30 |
| `--moves 4400` | 30e97d0 | 1468243436 | 9 | 572 | 4,147 of 4,572 | 0 of 32 |

With no flags the audit now takes 101 s, and 137 s on two cores. Its written episodes took about 60 s before.

Three things are worth knowing about these runs.

- **Few waiting copies are refreshed in 2.5 s.** One long run moved 53 prepared copies and saw none change while it waited, so most patches were the drain's.
  `-write-for` lengthens the wait. No run waited for hours.
- **The audit causes late pauses itself.** It holds each move at every phase, one move at a time, and on a busy machine that took about 30 ms a phase.
- **Earlier runs failed for reasons outside Ferry.** The machine's disk filled up, which ended one audit and several rounds of a soak; the store's logs that were read said so.
  The labs were then moved to memory. Three audits failed on two mistakes in the new checks: they counted the client's own port as a VM that has memory, and did not recognise
  the error for a job that a wiped store has forgotten.

| Test that was changed | As strict? |
| --- | --- |
| A prepared drain may send three quarters of the memory, where it might send a quarter (75eed54) | **It was not**: five of eight copies could be lost unseen. The drain sends 0.02. The quarter is back, and the VMs have a lax policy so that late pauses cannot cost a copy. It passed 4 runs of 4 on two busy cores |
| `prepared-two-racks` expects any outcome of its preparations (75eed54) | **No**: a refused preparation would pass, unless speed is judged. Left, since the scenario format cannot ask for `prepared` or `taken-over` |
| The handover's exploration (eddd8fe) | Stricter in its planted bugs, and **narrower** in two ways. Only the bounds with a retry let a destination decline a pause, and none of those has two faults or a liar. And nothing is explored after all messages are lost. Each gap was explored once, and hid nothing: 6,559,188 states with two faults, 1,015,311 with a liar, and all six bounds without that shortcut |
| The late handover's faults last 350 ms, where they lasted 400 (2ab9eaa) | The same assertions, on a milder fault. TCP's third retransmission comes at about 1.4 s, so a cut of over 0.6 s may cost the copy, where a stall of up to 1.5 s does not |
| A destination that is cut off from the store (d135175) | Stricter: the drain must end `drained`, and the leak check has lost an excuse. Its 60 s only bound a hang. The test no longer shows what a job answers if its move can never settle |
| Who is blamed for a crawl (797507c) | Yes. The rule changed from two destinations to nine, and the old rows follow it |
| A run on several machines (e19cbbe); what a host may say of itself (1441dc6); lasting cuts, which now end in a power-off | Stricter |
| A thief's certificate registers at one address (1441dc6) | Yes, and it has to: a new address is now refused, which would have passed for the revocation |
| The agent's rig; the table of admitted addresses, which moved to the reflector and the endpoint (16333ee) | Yes. No assertion or row was lost |

## The twelve findings, replayed independently

An independent checker replayed the attacks and mistakes of the audit as a hostile host and a careless operator, at beb0da3. Nine of the twelve
findings were closed. Two were open as the documents admit: a restore is discarded if the other members start first, and a hostile host
with VMs of its own can hide a forgotten host after a wipe.

The replay also found one new defect. After a wipe, `ferry vm discard` waited for the stray copy's host to agree with the ledger, which a
host with a stray copy never does. The command now has that host claim the record, and goes ahead if the ledger refuses the claim.

## Guests, windows, networks and a hostile host

An independent reader added the Linux guests and the rows for disks, networks, windows, returns and a hostile host to [the table](#what-is-promised-and-how-it-was-checked).
Eight bugs were planted in Ferry to show that the new checks can fail.

| Planted | The audit said |
| --- | --- |
| A window opens 1 s early | *paused at …, and its window is from …* |
| A window lasts three times as long | the same |
| `ferry host check` finds no blocker | *said to be safe to power off, and vm1 runs there* |
| The store lets a stranger decline a pause | *the store let r2h1 decline another's pause* |
| A reflector takes any claim that is one sequence ahead | *installed …, which leads to r2h1* |
| The keeper drops one disk write in 50 during a move | *sector 667 does not hold what was written to it* |
| The IPv6 frames of a pause are delivered twice | *doubled* |
| The broadcasts of a pause are dropped | *did not answer … echoes* |

The last two were first planted on a path that only an older keeper's guests take, and changed nothing. They were planted again in the TAP's replay.

### Runs, and what they found

Each seed was fresh, and was run once. Two to five labs shared five cores of a machine whose load was between 35 and 150, so many moves ran out of time.
An attack counts as a fault. The audit was still being corrected between these runs.

| Fleet | Seed | Minutes | Faults | Moves committed | Memories compared | Pauses set against a window | Lost, of the requests with no excuse | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guests | 7101 | 9 | 56 | 32 | 32 | 5 | 0 of 20,832 | passed |
| guests | 7104 | 15 | 124 | 95 | 100 | 31 | 0 of 45,248 | passed |
| stand-ins | 7102 | 5 | 77 | 88 | 90 | 76 | 0 of 31,600 | **failed**: no leader |
| stand-ins | 7103 | 6 | 31 | 37 | 43 | 0 | 0 of 52,126 | **failed**: late pauses |
| stand-ins | 7105 | 14 | 172 | 170 | 180 | 190 | 0 of 94,746 | passed |
| stand-ins | 7106 | 7 | 59 | 76 | 92 | 43 | 0 of 42,166 | **failed**: a lost job |
| stand-ins | 7107 | 5 | 80 | 75 | 94 | 32 | 0 of 21,471 | passed |

No run broke one of the five promises, paused a VM outside its window, called a rack safe wrongly, or let a hostile host take anything.
The guests' disks had all 545,869 confirmed writes, through 9 boots after a fault. None of 74,140 echoes with no excuse was lost, and no echo was doubled.

| Failure | Cause | What was done |
| --- | --- | --- |
| A lost job | **Ferry's.** The store was rewound under `ferry attach`, which said both that no job had the name and that the job *continues on the controller*. An operator could go on trusting a schedule that was gone | `attach` now says that the job is lost, as `drain` does. It has a test that fails without the fix, and seed 7107 began with that episode |
| No leader | Two store members lost power, and the store took 20 s to serve again; 11 s of that went to founding it, for a reason that was not found. `attach` gave up, and said truly that the job went on | **Open.** For a while the audit attached again. An independent check called that a loosening, so it was taken out |
| Late pauses | A drain ended `partial`, because five pauses in a row ran late, again and again. The machine was starved, and the audit's observer kept each paused VM waiting for a scan of `/proc` | The observer no longer waits for that scan before the commit. No limit changed |

The first check of windows was wrong too. It timed a pause by when the audit read its event, which a held move had delayed by 6 s. It now takes the time from the
agent's event, so that much rests on Ferry's word.

### What the real hosts show of libvirt

The audit has no libvirt, so this comes from reading `test/hosts/libvirt_test.go` and `libvirtfaults_test.go`. They run on emulated Debian hosts with KVM, and not in CI.

| They show | They do not show |
| --- | --- |
| Three domains, with huge pages, UEFI, disks and two interfaces, are drained and returned ten times. Every IPv4 ping is answered, and the definitions come back unchanged | IPv6 or broadcast to a domain, or a domain in a scheduled window |
| One copy runs when libvirtd, the agent or the keeper is killed, on either host, at six phases. The guest prints a count 20 times a second, and no number appears on both hosts' consoles | Two faults at once, a network cut, or a store that is lost in mid-move. Two copies that overlap for under 50 ms could go unseen |
| A frozen agent leaves no domain paused | That the pause ends within `max_silence`, or that no packet is lost under those faults |
| The guest finds 8.5 MiB of its memory, and eight blocks of each disk, as it wrote them | That the rest of its memory is identical, which Ferry does not promise. No client outside confirms a disk write |
