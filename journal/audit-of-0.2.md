# The audit of release 0.2

An independent review, which changed none of the product's code, recorded what clients and operators sent and got while nodes failed, and checked the record against each promise.
**No VM ran twice, no memory differed, no confirmed write was lost, and no place was wrongly called safe.** It found bug 460 and one piece of wrong advice, which are both fixed.

**The audit is incomplete.** Only 17 of 127 stories ran on the last commit, and nine of those failed their first run, with eight labs on sixteen shared cores. One agent's end and one stall are unexplained. The simulation played 58,260 steps, and not a million.

## What ran

All of it ran on one machine with 32 vCPUs, with each node as its own process, and with emulated guests under QEMU 7.2 and libvirt 9.

| Check | Commit | Result |
| --- | --- | --- |
| `ferry lab soak --seed 47000 --labs 4`, on 23 cores | 2205a6ed | **5,112 moves under 833 faults. None of 36 rounds failed.** Nine rounds also drained a sick fleet, and eight also bounced local disks. Time ran out for three more, among them 47034. |
| 17 stories, with seed 2 | 3393d19d | Eight passed at once, five passed a later run, and four were not played again. In all they had 498 faults, 3,115 commands, 301 moves and 1,302,980 requests. They compared 278 memories, and found all of 140,885 confirmed writes on disks. |
| All 13 stories of domains, and the three of local disks | 4da8998b to 603cd98a | Each passed at least once, but for `domains-killed`, which had one silence under overload. |
| The simulation, with seeds 1 to 300 of each family | f85f7415 | 1,350 runs and 58,260 steps passed. An earlier run passed 5,000 seeds of dying hosts. |
| `TestEveryHistory -deep`, with its two searches for local disks | 603cd98a | Passed. The largest search had 11,967,946 states. Package `handover` has not changed since. |

## Each promise

[The frozen list](promise-list.md) has P1 to P130, and two reviews added [P131 to P136](rollout-review.md) and [P137 to P141](disks-and-boots-review.md#the-new-promises-and-their-stories). This audit adds four:

- **P142.** A domain is copied ahead without a pause, and libvirt has no job open while the copy waits.
- **P143.** A drain makes its own room with the fewest extra moves, also when a node fails in one of them. `ferry move` makes none.
- **P144.** A place is not safe to power off while a silent host's kernel forwards by old routes.
- **P145.** A place becomes safe by itself beside a dead host.

A star marks a story that is new. "Held" means only that these runs found no case against the promise.

| Promise | Evidence | Where | Result |
| --- | --- | --- | --- |
| One copy, never lost, routes and packets (P1, P10, P11, P22 to P30) | When each copy ran, each endpoint's table, and every request | The soak, and every story | Held for safety. Silence was not kept under overload. |
| Identical memory (P6, P109) | Both memories' bytes at the commit, now for domains too | Every story | Held, in 47 comparisons of domains among others. |
| An upgrade from 85a756e2 (P103) | Drains in both directions between old and new agents and keepers, with stand-ins, a guest and a domain | `upgrade-source-first`\*, `upgrade-destination-first`\*, `upgrade-local-disks`\*, `rounds-upgrade` | Held, but for one preparation that ran out of time. The first and the last story have had no run without a finding about time. |
| Local disks (P137, P138) | Each confirmed write, on the final disk | `disks-power-cuts`\*, `disks-rounds`\*, `disks-struck`\*, `domains-local-disk`, the soak | Held. Only the soak's power cuts drop unsynced writes. |
| Copying domains ahead (P142) | QEMU's own log, and libvirt's jobs | `domains-prepared`\* | Held. |
| The move hook (P139) | The hook's calls | `domains-move-hook` | Held. |
| Evacuation (P140) | Where the domain ran | `domains-evacuated` | Held, once the story's domain had a log of its own. |
| `if_stuck` (P141) | The notice and the boot | `domains-restarted` | Held at 603cd98a. It missed its deadline on the last commit. |
| Rollouts (P131 to P135) | Each command, and where VMs ran | `rollout-losses` | Held. |
| Labels (P136) | Where VMs ran | `limits-labels` | Held. |
| Making room (P143) | The plan, and where VMs ran | `drains-make-room`\* | Held. |
| Safe to power off (P41, P144, P145) | Requests through the power cut | `drains-silent-hosts`\*, the soak | Held. |
| The store's recovery (P25, P63 to P67) | Answers and routes after wipes and restores | `rounds-losses`, `store-recover-outbids`\*, the soak | Held, since the fix of bug 460. |
| No VM goes to a sick host | Each move's destination | The soak | Held. |

## Every failure

On 3393d19d, eight labs shared sixteen cores of a busy machine, at a load of up to 400. A later run means the same seed with about five labs. It is evidence of the cause, and does not cancel a failure.

| Run | What failed | Cause |
| --- | --- | --- |
| `drains-silent-hosts` | P18. An agent that had been frozen for 44 s was gone afterwards, with nothing in its log. | **Unknown.** Three other runs did not show it. Ferry rightly refused to call the rack safe (P145). The story cut the power in spite of that, which caused its other findings (P28, P29, P41) and 1,648 lost requests. A later run passed. |
| `upgrade-destination-first` | P103 and P29. A preparation from a new agent to an old one stood still for 82 s. | **Unknown.** The old agent had begun to stage all four copies, and still answered the controller. Nothing ended the wait until it missed a poll. A later run passed. |
| `domains-evacuated` | P140. The evacuation was refused. | **The story.** Ferry no longer redirects the log of a QEMU that has `-trace` without `-D`, as the audit's has. A first repair failed, because Ferry does not recognise a `-D` with `%d` in it. The story passed with a plain `-D` for each QEMU, and fails without one. |
| `domains-restarted` | P141 and P4. The domain booted 1 s after the drain's deadline of 50 s. The job said that it would still boot. | Probably overload. It was not played again. |
| `rounds-losses`, `rollout-losses` | P21 and P29. Moves missed 60 s, and hosts without a fault did not answer. | Overload. Both passed later runs. |
| `disks-rounds` | P21. Two moves ran at 2 to 7 MB/s, and missed 60 s. | Overload. It had passed at 4da8998b. |
| `rounds-upgrade`, `upgrade-source-first` | P29, and P49 once. | Overload. In the silences that we read, the client itself sent at most four requests. |
| `TestStandIns` | No controller led when a drain was ordered, so the later episodes were not played. | Probably overload. Its logs were not read. |

On 2205a6ed, three stories ran beside the gate and the soak, at a load of over 220:

| Run | What failed | Cause |
| --- | --- | --- |
| `rounds-losses` | P63, P21 and P29. The store took 62 s to be whole after a restore. | Overload, and **a weakness that costs time.** The store began again four times. By reading: a joining member leaves if the starved founder does not say that it leads, and the founder then starts over. That rule is as in 85a756e2, and has no marked test. |
| `rollout-losses` | P21 and P29. No controller led for a minute. | Overload. The store held elections with no fault. |
| `upgrade-source-first` | P29. Five requests were also lost, which is within P28. | Overload. The five were not traced. |

Before the last fixes:

| Run | What failed | Cause |
| --- | --- | --- |
| `store-recover-outbids` | P25. After three restores, `ferry recover --fenced` resumed a VM below its dead destination's route. It exited 1, and the VM stayed deaf. | **Ferry: bug 460, since fixed.** The repair of routes was not told of the operator's `--fenced`. |
| `upgrade-local-disks` | A guest with a keeper of 85a756e2 and a local disk was refused. | The refusal is right and documented, so the story now reboots the guest. **Ferry's advice was wrong, and has been corrected:** it blamed the destination's storage. |
| Both other upgrades, `domains-prepared` | P1, P4, P11, P39 and P69. A domain seemed to run twice. | The audit. The fix of bug 321 redirects QEMU's log, from which the audit reads each pause. The audit was changed to follow the log. |
| Both other upgrades | P22. Routes seemed to take 4.8 s and 15 s. | The audit's judge. It missed its own hold of a move, because it took its stalls unsorted. It also ignored a route that came early in a long pause. Both have tests now, and a second review checked the change. |
| Five first runs of new stories | A guest could not start. | The audit's set-up: a wrapper in place of QEMU, and a mount that the hosts did not see. |
| `upgrade-source-first`, `domains-restarted`, `domains-power-cuts` | Missed deadlines, hosts that did not answer, and so a boot that came after its job had ended (P4). | Overload, at loads of 200 to 390. None of that recurred with the same seed on freer cores. |
| `upgrade-local-disks` | No controller answered, before any fault. | The same. |
| `drains-make-room` and `drains-silent-hosts`, twice each, and `domains-killed` | P29, and P22 once, by 10 ms. | Overload. In the silences that we read, the audit's own client had all but stopped sending. |
| The soak's seed 46007 | Guests lost up to 27 s of requests. | Overload, with two soak labs and a story on seven cores. The guests were up to 53 s behind, and Ferry counted the frames that it dropped. The round passed alone. |
| The soak's seed 46004, twice | A guest with a local disk lost 3 s of requests. | The new round, as first written. The guest flushed every write, and fell 9 to 18 s behind even alone on seven cores. The forwarders dropped nothing, and the losses began at about the backlog that fills the guest's own socket. Without the stand-ins it lost nothing. Local disks now have a scenario of their own, with twice the faults for each guest, and a second review checked that change. |
| The simulation's seed 47 | Its process was killed after five minutes. | Overload. The seed passed later. |

**Our mistake** was to run the soak and the stories on the same cores. A soak's lab raises its priority, and needs six cores to itself. An audit's agents raise theirs too, and so starve its client: run the audit under `nice -n -10`.

## Changes to tests

| Change | Verdict |
| --- | --- |
| The audit reads each host's table by itself (d0407090). | As strict. Each table is still read every 40 ms. |
| `rollout-losses` ends a round at "has lost this rollout". | Right, since a repeated order asks for every rack again. Only that story accepts the answer. It does not check that the store had really lost records. |
| The exploration's bound `outbids`. | It weakens no older search, and waives only the order of routes. **But it assumed a repair that the controller did not make,** which is how we found bug 460. |
| `TestAPauseHasFewUnsentPagesToRead` allows 4,352 pages, and allowed 256. | **Less strict,** by design: each of a pause's four threads may read 1,088 pages. The bound comes from the product's constants, so raising those would pass unseen. The test does fail without the limit, at 5,000 pages. It guards time only. |
| Bug 275's marked test became a weaker one. | Less strict. The marked test is back. |
| The lab no longer pads domains' memory (bug 331). | A change of workload, with a measured cause in the lab itself. The test now judges silence with no mark. |
| The judge finds the moves that make room by itself, and the simulation's waivers for rollouts are narrower. | Stricter. |
| Eight lab tests, and two packages' runs under the race detector, left the gate for `make test-all`. | The tests are unchanged. |
| The other changes from 8d6a4501 to 3393d19d, by reading. | As strict. |

`TestTheStoredDataOfEarlierReleasesOpensWhole` opens backups and data directories that 4cce483 and 85a756e2 wrote, and compares every record. Those fleets had only stand-ins.
`upgrade-source-first` adds a store and a backup of 85a756e2 with a guest and a domain.

## What was not run

- **On the last commit:** 110 stories, `TestGuests`, and the rest of `TestStandIns`. Of those stories, 101 did not run on any commit in this audit. They include all that check security, tenants' networks, scale and the tools.
- **The million steps.** `make test-simulation` now plays 45,000 runs, which we estimate at 19 core-hours. Its planted wrong answers did not run to their end either.
- **The soak, the simulation and the exploration on 3393d19d itself.** After the soak, that commit changed only comments, documents, the records of the release, the lab's judge and one field of `ferry status`.
- KVM, QEMU 10 and libvirt 11.
- **No story checks** the throttling of domains, their packets, or the overrides for a dying host. With `-D`, none covers Ferry's redirection of QEMU's log.
