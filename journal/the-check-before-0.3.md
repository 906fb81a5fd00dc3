# The check before 0.3

A model that had written none of Ferry recorded what clients sent and got back while nodes failed, and checked that record against the promises.
It found four bugs, none of which needs a fault. One lost flushed writes. Three were then fixed, and one is open. The faults themselves broke no promise of safety.

## The promises

They come from the customer's brief, the README, [the promises](../docs/promises.md) and the changelog.

| Promise | What the checker asked |
| --- | --- |
| One running copy | No tick of a guest is printed twice, on any host. No counter gives a value twice. An old boot never runs after a new one. `virsh create` of a running domain on a second host fails. |
| Identical memory, also when filled from disks | The guest finds no page of its memory, its cache or its disk wrong. |
| No VM lost | A guest boots anew only after an order or a power cut. At the end each VM answers, and has one process, on the host that Ferry names. |
| Flushed writes last, and every boot has the last images | Each boot finds every write that a client was told of. |
| Packets are redirected | Each request is answered once, except around a fault, a boot or a suspension. That includes the operator's own bridge, and broadcasts there. |
| Routes converge, and never go back | Only through those requests, and `ferry audit` at the end. |
| The door drops no confirmed change | Each listing has every confirmed edit and snapshot, and no deleted one. No guest ticks after a confirmed suspend or stop. |
| Answers are true | A committed move's guest runs on the destination. Nothing ticks on a drained host. The history has each move that the guests' consoles show. |
| Holds, windows and stripes | No guest changes hosts under a hold. A rollout's command comes within its window, and finds its host empty. |
| Fencing | Only a host that hangs loses its power, and its VMs boot elsewhere. |
| An upgrade keeps guests and data | Guests go on through it. VMs, hosts, networks, jobs, events, schedules and maintenances read as before. |

## Method

The lab gave only links, certificates, drives that lose unsynced writes, and power switches. The harness started the daemons of the control plane and of the hosts under test itself, from unchanged binaries.
Up to six hosts each had a libvirtd, `--adopt-all`, `--move-addr` and a bridge to a common switch. The controllers had a fence agent that really cut the power.

Domains were emulated Linux guests under QEMU 7.2, with a program of the checker's own. They were persistent or transient, on a bridge or a tenant's network, with shared, local or Ceph disks. Stand-ins ran beside them.
Each VM got 50 numbered increments a second, and each domain also 8 that it flushed to its disk. Meanwhile operators moved, drained, prepared, returned, held, stopped and rebooted VMs.
libvirt's users edited, suspended and destroyed domains, and took snapshots and committed overlays.

Faults killed agents, keepers, doors, libvirtd, controllers and reflectors, froze agents, and cut either of a host's links. They cut the power of hosts, of a store member and of the whole control plane, and hung hosts. Most faults of a host were aimed at a phase of a move.
The upgrade from a5fe861a restarted one machine at a time under moves and edits, replaced the hook, and then cut the power of an upgraded host.

The labs had four cores of a crowded machine, so no time was judged.

| Commit | Judged runs | Moves | Faults and restarts | Commands | Requests | Flushed writes | Boots |
| --- | --- | --- | --- | --- | --- | --- | --- |
| dc43eab9 | 10 | 147 | 99 | 1,631 | 751,276 | 61,704 | 52 |
| a0c38860, with the fixes of 1880 and 1882 | 7 | 129 | 50 | 1,032 | 419,698 | 34,370 | 39 |
| 1156877e, with the fix of 1881 | 3 | 52 | 25 | 353 | 136,923 | 13,589 | 17 |

Each row has one upgrade. A host's power cut can count twice among the faults. No request was answered twice.
Outside faults, boots and suspensions, requests were lost only in moves that had an old agent or that `virsh migrate` made, and while a switch had yet to learn where a guest had booted.
Bug 1883 also left nine writes unanswered, since a reboot came in its stall. In 36 more moves on a bridge, at 9f962ade and a0c38860, none of 36,009 unicasts and 35,470 broadcasts was lost or doubled.

## Finds

Each has a script that shows it, and that passes without the trigger.

| Bug | What happened | State |
| --- | --- | --- |
| [1881](bugs/bug-1881-an-old-xml-on-another-host.md) | After an external snapshot, `virsh create` with the old XML booted the base on a second host. The guest had flushed write 53, and found 5. | Fixed, within limits that the known issues give. The old XML is now refused and the latest is taken, also for a transient domain and with the owner dead. |
| 1880 | A drain took a guest that was shutting down for `ferry vm reboot`, and it stayed off on its new host. | Fixed, also across a change of leader. A move can still overtake `ferry vm stop`, which then exits 1 although the guest stops. |
| 1882 | A drain exited 1 if a suspended domain on a bridge got packets, since the redirect outlasted its check. | Fixed. |
| 1883 | On Ceph, a move after an aborted attempt stalls the guest's disk for 5.2 s, against 0.2 s otherwise. The move reports only its pause. | Open. The aborted destination's QEMU leaves a watcher on the image, which `rbd status` shows. Probably the request for the lock waits for that watcher. virsh was not compared. |

Two small things were seen once each, and not followed up. A drain warned that Ferry did not manage a domain which it had itself just moved.
The history kept `unknown` for a move that committed during a power cut of the control plane, although its job said `committed`.

**The checker's false alarms.** It read commands in the wrong order, stamped a reply with the time of the one before, and asked the history for a move by virsh and for one that was in doubt.
It also expected a VM to run whose start was rightly refused. One rollout stopped because the harness gave a rebooted host's link a new MAC.

## Changes to existing tests since dc43eab9

| Change | As strict as before? |
| --- | --- |
| The lab's Open vSwitch caches no flows, and has deep sockets | The same assertions and traffic, in an easier setting. It is as strict for Ferry's own frames. With the switch's defaults, loss is now only logged. |
| A paused domain need not have its disk locked after `virsh start` restores it | One check fewer, of what QEMU does alone. It is dropped on QEMU 7.2 too. The lock is still required after each move. |
| The largest thin images are copied without the race detector | The same assertions. Races there are now sought only by `make test-long`. |
| A failed listing of snapshots no longer passes for a domain's records | Stricter. |
| A restored rollout's test spells out the old release's reasons; the full disk's test requires its blank note | Stricter. |
| Tests draw distinct addresses, and wait until ports have closed | Yes. No assertion has changed. |
| The redirect's and the forecast's tests follow a new name and a new argument | Yes. |
| `test/released` records 0.3.0, and the stored data's tests add it | Yes for stored data. The protocols are now held to 0.3.0, and no longer to 0.2.0. |

The row about a base image that is written in place has moved from the known issues to the premises. Its facts are kept, and the behaviour is unchanged.

## Not covered

- Every time: 500 ms for routes, `max_silence`, `max_slowdown`, deadlines and estimates. Sequences in the hosts' tables were not read.
- KVM, QEMU 10, real hardware, large VMs, and more than six hosts with VMs.
- Open vSwitch, macvtaps, filters, IPv6, third-party endpoints, move hooks, TPMs, UEFI, checkpoints and Ferry's own QEMU guests.
- Wiped, rewound or restored stores, old backups, full disks, stalled storage and wrong clocks.
- A window's end, holds of tenants, and notices by webhook.
- The package and systemd's units. The upgrade replaced the binary and the hook by hand, and skipped `ferry doctor`.
- At 1156877e, the rollout, the fence and the scripts of 1880, 1882 and 1883 were not repeated.
