# A maintenance is one record

A maintenance is one record in the ledger, with its hosts, its stage and its VMs' homes, and each order for it is one job with a window that nothing shifts.
Hosts are closed by holds that the store enforces, and every verdict, dry or real, comes from one path.

## The problem

An independent review, made from the guides alone at 4f10028, got about twenty wrong answers. Ferry said "safe to power off" of a rack that was open, or had a move queued towards it.
Scheduled drains began early, late, after a cancellation, or silently never. A return refilled a host that had been drained for a bad DIMM. "Nothing was changed" was said after a change.

They had one cause. A maintenance existed only as a preparation job, a drain job named after it, two booleans on each host, and whatever the history remembered. The controller or
the client could submit the second job, and did so at whatever time either came to it.

## What was decided

| Question | Decision | Considered, and why not |
| --- | --- | --- |
| How many jobs has a schedule? | One. It waits, copies ahead, and then is admitted again inside its window. Its old tasks pass to a job without an id, whose copies it takes over as from any preparation. | A maintenance that starts a preparation and then a drain. That reuses more, but it is again two records that must agree about the window, and watchers have to follow a chain. |
| Where are holds kept? | In each host's record, written from the maintenances at every turn. | Only in the maintenances. The store could then not check a write by reading one key. And a controller that outlives a wiped store remembers hosts, so it could put back only an anonymous cordon, which the next `undrain` would lift. Now the hold brings its maintenance back. |
| When does the store refuse? | As soon as the host's record has a hold. A drain's hold lets moves in until earlier ones that named the host have ended. | A second flag that a passing check sets. `host check` is open to viewers, and must not write what safety rests on. |
| What is the stage? | A function of the maintenance's live jobs, worked out at every turn. Only `safe` needs a check, which the controller repeats until it passes. | Transitions on events. A restored store can hold any old pair of a job and a maintenance, so each pair would need its own repair. |
| Several racks? | One job and one verdict, with a maintenance for each rack. | Racks in turn, as before. The later ones cannot be decided until the earlier ones are done, so neither a dry run nor exit code 3 can be true. Racks also have their own uplinks, so together is faster. |
| What does a pause do to a window? | Nothing. | It used to extend the deadline, which is how a drain came to run in market hours. |
| A refusal? | It is kept in the leader's memory for `ferry explain`, and leaves its id free. | Recording it, as before. The ledger then differs after exit code 3, and the client needed a dry run before it dared to submit again. |
| Which VMs does a return bring? | All whose home is on its hosts, whichever maintenance recorded that. | Only its own maintenance's. With a host drained inside a rack that is drained too, the VMs then came home in one order of the two returns and not in the other. |
| A stopped VM? | It gets a home when a drain reassigns it, and the return reassigns it back before it ends. | Leaving it, as at first. It then started on whichever host had been emptiest on the day of the drain. |
| Two schedules whose windows overlap? | Each is planned beside the moves that the earlier ones would need now. A new order gives way to all that were accepted. | Keeping each schedule's planned moves as bookings. They go stale, and a change of leader loses their details. Letting each see all the others would mark both at risk, though the first will succeed. |
| Which jobs wait after a restore? | All that have not ended. `ferry store restore` adds a mark to the records, and the next leader pauses the jobs, saves them, and then deletes the mark. | Going by the incarnation, as schedules do. Every power cut of the store would then stop a drain in its window. |
| A home that is still held? | The VM is `skipped`, the return says so, and it exits 0. | `partial`. The operator who condemned the host would get a failure from every return of its rack. |

## Where this departs from the design that it started from

- **A cordon is not a maintenance.** It has no stage, window or homes, so it lives only in the hosts' records.
- **The hosts of a running drain can grow.** After a wipe a rack's hosts register one by one, and a drain with a fixed list would have called the rack empty. No host ever leaves.
- **The window is kept in the job's record,** which is written together with the maintenance. A maintenance has one window on the way out and another on the way back.
- **Homes outlast their maintenance,** until another drain takes the VM or empties the place. An operator who forgot `--return` can still give it.
- **A schedule is refused only for what is known.** The first version also refused on the forecast of how stale the copies would be. In the demo lab that forecast was 731 MiB of 787 for a return an hour ahead,
  while a return that had just been prepared sent 54 MiB. So that forecast now only marks the schedule at risk.

## Wrong guesses

- I let the watch wait for silent hosts, as admission does. It waited ten seconds, rested four times that, and so showed a risk for most of a minute after its cure. The watch now waits for nothing.
- The store's refusal of a move first looked at the host alone. But a write is sent to several members, and its duplicate can arrive after the hold. A refusal means "this had no effect", so the store
  now refuses only while the VM's record is still the old one.

## What is still wrong

- The store cannot tell a restart of all its members from disks that were rewound behind its back. Both make every schedule wait for an operator, and both let a running drain go on,
  even if a rewind has lost its cancellation.
- A hold has no end that Ferry knows of, so it guesses that a place stays out of service for four hours after its window. A schedule that opens later than that sees a shortage
  only once the other has taken the room. Counting every earlier schedule would mark most of a rolling upgrade at risk.
- A return cannot be ordered before its drain has ended. Ferry would have to guess that the work on the rack is done.
- The controller grew, although deleting was to pay for most of this work.

## How plain the controller is

The counts are of `internal/controller`, without tests. A parallel assignment has several values on its right, and an `if` header changes state if it assigns to a variable that exists.

| | At 4f10028 | Now |
| --- | --- | --- |
| Lines | 10,848 | about 16,700 |
| Lines, less the commits for networks, power, disks, pacing and distrust of hosts | 10,848 | about 14,350 |
| Parallel assignments in 1,000 lines | 12.8 | 0.2 |
| The same, in all of `internal` | 8.8 | 4.8 |
| `if` headers that change state | 35 | 0 |
| Types called Move, in all of Ferry | 4 | 1 |

Of the 3,500 lines that remain, events and webhooks are about 1,200, and the record, its holds, schedules and their refusals about 2,300. Three rules of the planner paid back 153 lines,
and merging the runner's layers 100. Merging `admission` and `reconcile` into `job` removed two borders and no code. `attempt` and `health` stayed apart, because each keeps its state to itself.
A search for repeated runs of five lines finds only imports, constants and the opening lines of handlers, and no function is unused.

## The progress bar

A prepared drain's bar began at 97%, because a copy that was waiting for its turn counted as done. It now counts only for the job that copies ahead. The time left came from a simulator that knows only the links,
and said "7s" for half a minute when something else set the pace. It is now stretched by how slowly the forecasts have been coming true, up to eight times.
