# Rollouts

A rollout is one record above maintenances. A pure step compares it with the fleet, and orders what an operator would. A rack's command runs in the operator's terminal, under a claim.

## The problem

An independent review rebooted six racks with the documented loop. That took 18 commands, moves worked out by hand, and two moves for each VM. With an `--exclude` for every unpatched rack
it took 1.17. The target is 100 racks in a night, with about 1.1 moves for each VM and nobody awake.

## Where it lives

| Option | Verdict |
| --- | --- |
| A loop in the `ferry` command | It would end with the terminal, and two terminals would each have a budget. Rejected. |
| A new kind of job | Jobs have one window and one set of VMs, and the rule that no job creates another would go. Rejected. |
| The controller runs the command | Whoever can give an order would get a shell on the machine that holds the authority's key. Rejected. For the same reason `ferry attach` never runs the recorded text. |
| A record and a loop beside the jobs | Chosen. It uses only drains, checks, cordons and undrains, so every rule of a maintenance holds without being repeated. |

The record is stored before any action, and each action is repeated until the fleet shows its effect. A job's id is in the record before the job is ordered, so a new leader cannot order a second.

## Moves

A VM moves twice only if it first goes to a rack that is not done. With R racks, N at once and a fill of f, the canary's VMs must. So must those of the second wave, but for what the canary holds:

    moves for each VM = 1 + (1 + max(N - 1/f, 0)) / R

That is 1.0975 for 100 racks, ten at once and 80% full, and 1.125 for `small-rollout`. It needs preferences that are strict: a penalty in the planner's score would trade moves for balanced links.

- **Excluding the next racks** was considered. An exclusion is fixed for its job, so one dead destination could strand a VM, and a fleet of two racks could never begin. They are a last resort instead.
- **Doubling the waves** (1, 2, 4, 8, 10) would bring 1.0975 down to about 1.06 by the same arithmetic, and add two waves to eleven. It was not built.
- **Waves with a barrier** would make every rack wait for the slowest. A rack begins as soon as another is reopened, and waves exist only in the forecast.

## The command: only when safe, and only once

| Threat | Answer |
| --- | --- |
| The check is stale, because the terminal came hours later | The claim makes a new check, unless the last is under 5 s old. At first it always did, which cost each rack 3 to 4 s beside a dead rack. |
| The terminal is frozen between the grant and the start | It reads the claim back, and starts nothing if that took over half the lease, by either of its clocks. Timing the grant itself failed on a starved controller, whose checks took longer than that. |
| Two terminals | The ledger has one claim for each rack, before the answer is sent. |
| An operator undrains the rack under the command | That is refused. An operator who drains the rack takes its maintenance over, and the rollout then does not reopen it. |
| The terminal is killed | Nobody knows how far the command has come, so the rack stays closed. Taking rebooted hosts for proof was rejected: firmware updates reboot twice. |
| The terminal is closed, or interrupted once | The commands have their own session, and `ferry` stays until they end. |
| The command returns before its reboot, as `ssh HOST reboot` does | A host that has not rebooted must stay up for 15 s in the canary. Once a rack has rebooted, every later host must. A shutdown that systemd has scheduled keeps a host closed. |
| The store forgets a claim | Each claim takes a checkpoint, so the loss is noticed, and the rollout pauses. Holds and boots outlast the store, and show how far each rack has come. |

Always requiring a reboot would be simpler, but an upgrade of QEMU needs none. Two gaps remain. A canary whose reboot begins over 15 s after its command has returned is reopened too early, unless the order has `--reboots`.
And after a restore with no terminal left, a command that changed nothing that hosts report runs again once an operator resumes.

## What the simulation found

Its first 200 runs with rollouts found two defects, which no lab test had.

- An operator's drain was accepted while the rollout's own drain of that rack was on its way. The rollout's joined the operator's maintenance, and later reopened it. The two kinds of order for one rack now take turns.
- A record that a terminal put back had its deadline moved by a step of the leader's clock. The record now carries the offset by which its times were shown.

## What an independent review found

| Bug | What happened | The cure |
| --- | --- | --- |
| 382 | A terminal was killed, and the rollout cancelled and ordered again. The second took over the closed rack and reopened it, and the first command then rebooted it under four VMs. | Taking over an earlier rollout's hold was meant as a convenience. Such a hold is now an obstacle like any operator's. |
| 383 | Last month's `--id` with a new command printed last month's "nothing old is left". | An id is repeated only by the same order, and only until ten minutes after its end. |
| 384 | `ferry host check` called a rack safe that the rollout reopened 4 s later. | It is safe only for the holder of the claim. |
| 385 | An interrupted rollout ended by itself. Repeating the command, as advised, rebooted the fleet again. | The record says whether a terminal has shown its end. |
| 386 | A patch that dropped VXLAN passed the canary, and every VM was moved to a deaf host. | A host's own report was the wrong witness. Another host now tries both paths, and the rollout stops if moves to the racks that are done only fail. |
| 387 | One host with a dead agent kept every rack unsafe, and each was drained three times for nothing. | A cause outside the rack is waited for, and then stops the rollout. The dry run names the host. |
| 388 | Agents of the last release report no boot, and the end said that every host had rebooted. | Such a host is named. |

The first trial of the paths sent VXLAN from an ordinary socket, which Ferry's own firewall rightly drops. It now goes through the tunnel.

## At full size

`patch-night` never got past its canary at first. To pass over the dead rack, each of 44 probers offered each of 40 silent hosts 16 connections, and a rack of modelled hosts ran out of descriptors.
A check's probers now share 4,000 connections. The probes that run without a break, which decide whether a host has been out of reach for 10 s, are unchanged.

## Measured

Each is one run. The last three had four cores of a shared machine, so their times say little.

| Scenario | Hosts | Moves | Time | Verdict |
| --- | --- | --- | --- | --- |
| `small-rollout`, on a quiet machine | 16 real | 90 for 80 VMs | 53 s | passed |
| `small-rollout` | 16 modelled | 90 | 50 s | passed |
| `patch-night` as 30 racks of 8, three at once, with a deadline of 10 minutes | 240 modelled | 7,361 for the 6,720 VMs of 28 racks | 10 min | The last rack missed the deadline. Each rack was still checked twice then. |
| `patch-night` as 100 racks of 4, ten at once, at a load average of over 100 | 400 modelled | 13,039, or 1.098 for each VM | 19 min | 99 racks done; seven routes took 500 to 573 ms, which fails the run |

On four shared cores, `small-rollout` with real hosts did one rack in its three minutes: its probers and writers leave no CPU for moves.

Copying ahead gained less than its bytes. In the run of 30 racks, an unprepared drain of 216 GiB took 39 to 43 s. With 40% copied during a reboot of 10 s, most took 31 to 41 s, at about 70% of the uplink's rate.
With 80% copied they took 23 and 26 s. A real reboot leaves time to copy everything.
