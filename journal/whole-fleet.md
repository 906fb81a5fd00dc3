# The whole fleet

Agents hear of the other hosts from the reflectors, so a host costs the store the same in a fleet of any size. Whatever the whole fleet does at
once waits in a bounded queue, apart from moves, so that overload makes it slow and does not stop it.

## The problem

With 4,000 real agents on 100 machines, Ferry did not start: the store lost its majority within seconds. Every agent followed every host's record,
from all three members, only to learn which addresses may send it VXLAN. Failed calls were repeated every 25 or 100 ms, at all three members, and
Raft shared its process with all of that work.

`agent.TestWhatAHostCostsTheStoreDoesNotGrowWithTheFleet` shows the cause on one machine. It runs the agent's own registration and endpoint for N
hosts, against a real store of one member behind 20 Mb/s, and a real reflector. The old design failed it at every size. Pass `-hosts N` to repeat a row.

| Hosts | Before: MB sent, calls, time | Now: MB sent, calls, time |
| --- | --- | --- |
| 200 | 5.2; 1,417; 2.3 s | 0.53; 1,011; 0.4 s |
| 500 | 31.3; 3,521; 12.9 s | 1.33; 2,510; 0.8 s |
| 1,000 | 397; 32,065; 171 s | 2.68; 5,011; 1.6 s |
| 2,000 | not run to the end | 5.43; 10,329; 4.2 s |
| 3,000 | | 8.57; 17,242; 9.1 s |
| 3,900 | | 11.53; 23,551; 13.6 s |

The old figures are from a heavily loaded machine, and the new from quiet ones of 4 cores, whose limit on open files allowed no more than 3,900 hosts.
The test counts calls in place of CPU time, since all its hosts share the store's process. For the same reason it measures its own starvation on a loaded machine:
2,000 hosts once took 73 s and 31,571 calls there. Since then each try of a routine call is allowed longer than the last.

## What changed

**The list of hosts comes from the reflectors**, at 4 bytes for each address, in the sessions that hosts have anyway. We only considered the other options:

| Option | Why not |
| --- | --- |
| Admit only the hosts that routes name | A VM that moves to an empty host answers before its clients have a route there. |
| The whole list at every change | 16 kB to each of 4,000 peers, for each host that registers. |
| Changes in the log of routes, where the last word wins | A slow reflector could expel a host that a fast one had just admitted again. |
| **Changes for each session, with the ledger's revision** | Chosen. The endpoint keeps each reflector's list, and obeys the newest. |

An endpoint expels an address only when a list lacks what an older list of the same incarnation had. So a restored store that has forgotten a host expels
nobody. The price is that an address stays admitted if its host is removed, or moves to another address, just as the store restarts or while this agent is stopped.

**The store protects Raft from hosts** (`store/admission.go`). It takes 1,000 of their handshakes a second. Registrations, and the claims after a restart, are
*routine*: 64 are served at once, one that has waited a second is turned away, and the client puts them to one member at a time and backs off with jitter. A host
makes one routine claim at a time. A move's calls have their own queue, and are still hedged; there are only as many as there are moves. Controllers never wait.

**Reflectors** let a new session wait for its host's record, where they used to refuse it and shake hands again 300 ms later. A session that is
still catching up is not ended by a stall of half a second. At most 60 tables are sent at once.

## On 118 machines

`scenarios/whole-fleet.yaml` had a machine for each rack of 40 agents, one of 4 cores for each daemon of the control plane, and 11 for the lab. The machines' network is a tunnel that runs on their
own cores. The 1,200 VMs are in twenty racks, which twenty jobs drain at once, so **one job of 1,200 VMs was not tried among 4,000 agents**. The other 118,800 records have real
permits, and belong to 200 simulated hosts. Every run is listed, and [the results](earlier-results.md#the-whole-fleet-on-separate-machines) sum them up.

| Run | What was new | Lab's start to all healthy | Copying again after: store, controllers | Drains; wire bound 161 s | Convergence: median, worst |
| --- | --- | --- | --- | --- | --- |
| 1 | The design above | **not within 180 s** | | | |
| 2 | Guess 1 below | 141 s | 16 s, 6 s | 219 to 244 s | 222 ms, **72 s** |
| 3 | Guesses 2 and 3 | 41 s | 16 s, 6 s | 227 to 269 s | 236 ms, **13.7 s** |
| 4 | Run 3, with [120,000 claims](#what-is-still-wrong-a-store-that-restarts-under-120000-real-vms) | 50 s | 22 s, 4 s | 217 to 247 s | **16.6 s, 209 s** |
| 5 | A cheaper schedule, and the rest of that day's work | 47 s | 16 s, 8 s | 231 to 281 s | 213 ms, **23 s** |

Times after a fault count from when the power came back. Copying never stopped when the reflectors restarted, and ran at about half speed for 4 s after 1,000 agents had.

In every run the store kept its leader except while it had no power. In the cold starts no session ended while it was catching up, and the store's leader spent under 18 s of
CPU time until all hosts had registered, including the writing of 118,800 records.

**Our wrong guesses, and what the runs found:**

1. *We took the two reflectors to share a cold start.* A host asked whichever answered first, and one was ready 0.4 s sooner, so it had three quarters of the tables
   to send. An empty table now waits for its own first choice, unless that fails.
2. *We took 600 Mb/s to be the machines' limit.* It was twelve downloads at the 6 MB/s at which an agent installs routes. A download that waits for its reader now
   makes way for another, and the same machines sent 2.6 Gb/s. Simulated hosts, which install nothing, had hidden this.
3. *Comparing by buckets is costly during a drain.* Each missed move spoils two buckets of about 5 kB, and both reflectors send them. A reflector now sends the latest
   routes in those buckets first, and has the endpoint compare again. After a restart each reflector sent 0.5 GB, where it had sent about 3.
4. *`vm list` was not slow in the controller.* It made a system call for each cell of the table. With a buffer it went from 3.4 s to about 1.1.
5. *A coarser simulation did not make a dry run faster.* Ending stages together within 0.3 s gave no clear gain, and made an estimate 5% too short. We dropped it.
6. The judge once saw a host drop a route. The lab's lookup had come just as that route was replaced, and its next reading showed the new one. We infer a race in the kernel's hash map, in which
   a lookup can miss both entries. The lab now looks twice. A packet could be lost in the same way.

**Why every run's verdict is *fail*.** Clients lost 0.03 to 0.08% of their requests. The first losses that the judge lists fall in the drains' first seconds, when
each source machine answers 60,000 probes a second. In runs 2 and 3 those machines' tunnels dropped 41,000 packets, and clients lost 28,000 requests. Each reflector's tunnel
dropped over 750,000 packets, and a burst of 1,200 routes costs a reflector from a fifth to nearly all of its established sessions, which come back within seconds.

**The lead changed hands without a cut.** In run 5 the leading controller yielded three times within a minute, and the drains carried on each time. We did not keep the
logs. Our guess is that overloaded source machines missed the one second that a leader gives a silent host to answer again (`controller/reach`).

**An idle agent** took 0.3% of a core. It had 50 MiB resident at first, and 66 MiB once the garbage collector had a ballast, so it now gives memory back after filling its table, and has 45 MiB.
On one of the two machines that we looked at in run 5, the largest agent had 103 MiB from its start. We infer that Go had cleared its ballast, which the agent now gives back too. The largest agent
on that machine had 222 MiB during the drain, and 180 MiB just after it. We did not watch how soon that falls.

## What is still wrong: a store that restarts under 120,000 real VMs

The simulated hosts do not claim their VMs, as agents do when the store begins a new incarnation. So in run 4 a throwaway program added 4,000 clients, each of which claimed 30
of those records as an agent would. The store kept its leader, the controller kept its office, and the drains went on. But two things were far too slow:

- **The claims took about 62 s**, at 1,900 a second. An agent's host cannot take part in a move until all its claims are made, so a real drain would have waited about that long.
- **Every claim raises its VM's sequence**, so every host needs 120,000 new routes. Each reflector sent over 34 GB, and ended about 3,000 sessions in the middle of catching up, though
  some of those agents were killed. Routes of moves took up to 209 s, and the run ended before all had arrived. The old hosts redirected 1.4 million packets meanwhile. No safety promise broke.

The cure is in the handover: a claim that finds the record already true should keep its sequence. That has since been done. The owner *confirms* a record
that has its own sequence and permit and no open move, and no route changes. The exploration restarts the store in every state, and fails if that raises such a sequence.
A host now also [makes all its claims in one write](rack-maintenance.md#the-stores-restart), and moves go on after 20 to 26 s. The table below is from before that.

## What breaks next

These are measured costs at 4,000 hosts, multiplied out for 30 VMs on each host.

| Cost | 4,000 hosts | 16,000 | 100,000 |
| --- | --- | --- | --- |
| Claims after the store restarts, on 4 cores | 62 s | 4 min | 26 min |
| Tables of a cold start, or after those claims | 19 GB | 310 GB: 2 min for one pair at 10 Gb/s | 12 TB: 100 s for 50 pairs |
| An idle member's pings, and its memory | 0.35 core, 0.6 GiB | 1.4 cores, 2.4 GiB | 9 cores, 15 GiB |
| Handshakes after the store restarts, as paced | 4 s | 16 s | 100 s |
| A controller or reflector reads the ledger | 55 MB, 2 to 4 s | 220 MB, up to 16 s | 1.4 GB, over its limit of a minute |
| The leading controller's memory | 1.5 GiB | 6 GiB | 37 GiB |
| The controller has asked every agent | 8 s | 32 s | 200 s |
| `vm list` | 1.1 s | 4.4 s | 28 s |
| Routes in each kernel, which holds 524,288 | 120,000 | 480,000 | 3 million |

**At 16,000 hosts**, a restart of the store stops moves for minutes, even once claims keep their sequences. A host should then vouch for all its VMs in one write. A new controller needs
over 30 s to hear from every agent, so agents should report their changes unasked. `vm list` needs pages, and the kernel's table is nearly full.

**At 100,000 hosts**, no host can hold every route, and tables are the one cost that still grows with the square of the fleet. Hosts must be sent only their own tenants' routes. One ledger and one
leading controller no longer do, and the fleet must be split into cells.
