# The results before 0.3

This is the page of results as it stood at commit 5a17bbec, and is not kept up to date. [The results](../docs/results.md) are current.

Everything here was measured in [the lab](../docs/lab.md), on AMD EPYC virtual machines with 32 vCPUs unless a section says otherwise. **Ferry has never run on real hardware.**
*Silence* is the downtime that a client sees. The *wire ratio* is a drain's time divided by the least time that its links allow.
A cell with several figures has one for each run, and figures in **bold** miss their target.

## Against 0.2.0

The two versions alternated four times in `sudo ./ferry lab run scenarios/NAME.yaml`. The first run of 0.2.0, and Ferry's first of `strict-slowdown`, lost CPU time to the machine's host.

| Scenario | | Ferry | 0.2.0 | Target |
| --- | --- | --- | --- | --- |
| `rack-slice`: 120 VMs among 4,000 endpoints | Wire ratio | **1.58, 1.38, 1.60, 1.40** | **1.97, 1.25, 1.23, 1.27** | 1.12 |
| | Silence p99, ms | **20, 10.1, 13, 16** | **179, 14**, 9.3, 9.9 | 10 |
| | Worst route, ms | 98, 88, 91, 95 | **185, 138, 124, 124** | 100 |
| `fast-links`: 32 GiB over 50 Gb/s | Wire ratio | **1.30, 1.33, 1.30, 1.27** | **1.27, 1.30, 1.29, 1.29** | 1.15 |
| | Worst silence, ms | 10, 9, 10, 8 | 10, **17**, 11, **23** | 15 |
| | CPU seconds for each GiB | **3.6, 3.8, 3.8, 3.7** | **3.6, 3.8, 3.8, 3.8** | 1.4 |
| `real-sizes`: 4 to 64 GiB, mostly unused | Seconds to drain | 3.1, 3.2, 3.6, 3.5 | 3.1, 3.3, 3.1, 3.2 | |
| | Worst silence, ms | **14, 11, 10, 26** | **9, 13, 12, 16** | 8 |
| `strict-slowdown`, on an earlier build | Worst slowdown | **0.28**, 0.05, **0.18**, 0.10 | **0.97, 0.73, 0.60, 0.54** | |
| | Seconds to drain | 20, 11, 11, 14 | 45 and partial, 9 and partial, 8, 9 | |

Every run of the first three scenarios failed one of its file's limits. In those, Ferry kept every promise, and 0.2.0 broke a VM's policy in two runs of `rack-slice`.

**Drains have become slower where cores are short,** because [an agent now yields to the VMs](tracking-faults.md). [Five more runs](filling-from-disks.md#a-vm-with-nothing-on-its-disks) of `rack-slice` agree. One of them lost CPU time, and slowed a VM beyond its policy.

## Drains that read the storage

Run `sudo ./ferry lab run scenarios/NAME.yaml`. Over half of these stand-ins' memory is blocks of their disks. No run broke a promise or lost a request.

| `cached-rack` | With reads | With a `storage_link` of 20 Mb/s | Target |
| --- | --- | --- | --- |
| Wire ratio | **0.27, 0.27, 0.27** | 0.42, 0.42, 0.42 | 0.22 |
| GiB on the wire; GiB read | 2.8; 5.2 | 4.5; 0.05 | |
| Worst silence, ms | 14, 7, 16 | 7, 7, 6 | 20 |
| The same, of a VM that stayed | 7, 7, 7 | 2, 4, 2 | |

Of six more runs with reads, the first on each of two fresh machines gave **0.38 and 0.35**.

| `busy-storage` | By default | With a stated rate | With nothing on disk | Target |
| --- | --- | --- | --- | --- |
| The p99 of a tenant's reads, over the 2 ms before the drain | **3.4, 3.4, 3.0** | **6.5, 6.8, 4.5** | **1.4, 1.4, 1.4** | 1.2 |

[The journal](booking-the-storage.md#measured) says where the time goes.

## Against 8d6a4501

The two versions alternated in `sudo ./ferry lab run scenarios/NAME.yaml`. [The journal](cost-of-the-fixes.md) names the commits.

| Scenario | | 0.2.0 | 8d6a4501 |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio | 1.26, 1.36, 1.24 | 1.25, 1.27, 1.25 |
| | Median silence, ms | 5.6, 7.0, 5.9 | 6.1, 6.1, 5.9 |
| | Worst silence, ms | 13, 29, 11 | 13, 11, 15 |
| `prepared-slice` | Wire ratio | 0.35, 0.35, 0.33 | 0.36, 0.34, 0.33 |
| | Worst silence, ms | 25, 29, 18 | 17, 20, 21 |
| | Worst route, ms | 52, 47, 49 | 78, 49, 43 |
| `local-disks` | Seconds to drain | 10.7, 10.3, 10.8 | 12.0, 10.0, 10.2 |
| | Worst silence at a handover, ms | 186, 176, 141 | 156, 148, 130 |

**Some of these runs broke a promise.** With each version, one run of `rack-slice` slowed a VM beyond its policy. Every run of `local-disks` broke its emulated guests' `max_silence` outside their pauses, which is [bug 331](../docs/known-issues.md).
In earlier runs that lost CPU time to the machine's host, `prepared-slice` missed its deadline with each version, and once left a VM of 8d6a4501's silent for 67 ms.

> **Warning:** The figures below are from a build with [some changes for speed that this one lacks](refused-work.md). In them, *Previous* is commit 85a756e2.

## Drains

Run `sudo ./ferry lab run scenarios/NAME.yaml`. The VMs are stand-ins, and no run lost a request.

| Scenario | | Ferry | Previous | Target |
| --- | --- | --- | --- | --- |
| `prepared-slice`: `rack-slice`, copied ahead | Wire ratio | **0.36** | 0.42 | 0.22 |
| | Seconds, and their estimate | 9.9, **7.2** | | within 25% |
| `many-small`: 300 VMs | Wire ratio | 2.52, 1.49, 1.55 | 2.52, 2.04, 1.99 | |
| | p99 of silence, ms | **43**, 11, 14 | 29, 22, 25 | 15 |
| `sixteen-writers` | Wire ratio | 2.34, 2.22, 2.28 | 2.92, 2.57, 2.48 | 2.5 |
| `big-vm`: 32 GiB | Wire ratio; silence, ms | 1.11; 7.8 | | |
| `busy-vm`: 45,000 requests a second | Longest wait, ms | 7.5 | loses requests | 50 |
| `sick-fleet`: dead, flapping and slow hosts | Wire ratio | 1.08 | | 1.4 |
| `make-room`: a nearly full fleet | Moves | 15 | refuses | 16 |
| `small-rollout`: 80 VMs | Moves | 90 | | 104 |

The two versions alternated in `many-small` and `sixteen-writers`.

**These scenarios need quiet cores.** The first run of `many-small` lost CPU time to the machine's host. [In other such runs](timing-of-0.2.md), five more scenarios failed a limit or a VM's policy.
[The journal](whole-drains.md) says what limits each figure.

## The whole fleet

These scenarios have 4,000 **modelled** hosts and 120,000 VMs, under a real store, controllers and reflectors. [The model](modelled-hosts.md#its-error) makes a drain about a fifth too short.
Each figure is from one run. The previous release stalls on ten racks.

| Scenario | Result | Worst route, ms | Target |
| --- | --- | --- | --- |
| `ten-racks`, as one job | Wire ratio 1.19 | **296** | 1.25; 250 ms |
| `ten-jobs` | Wire ratios 1.07 to 1.16 | 235 | 1.25; 250 ms |
| `ten-racks-prepared` | 207 handovers a second | **323** | 200; 250 ms |
| `ten-racks-failover` | No move began for 2.1 s | | 5 s |
| `patch-night`, on 26 vCPUs | All 99 live racks in 27 minutes, with 1.095 moves for each VM | **523** | 1.12; 500 ms |
| `striped-night` | **About 60 moves a second, which would take over half an hour.** It was stopped in its first waves. | | 16 minutes |
| `real-night`: 240 hosts, on a clock 16 times as fast | 3.4 hours on that clock, with 1.125 moves for each VM | **564** | 4 hours; 500 ms |
| `twenty-racks`, among 16,000 hosts | **The lab does not fit the machine** | | Wire ratio 1.5 |

That run of `patch-night` also showed [bug 395](bugs/bug-395-empty-tables-behind-repairs.md), and has not been repeated with the fix.

With 480,000 VMs, `ferry vm list` takes **3.4 and 5.6 s**, against a target of 3, and an idle leader uses 0.35 cores (`go test ./internal/cli -run '^$' -bench LargestFleet`, on three busy cores).

**A rack of 1,200 stand-ins and 940 GiB left 40 uneven machines in 419 s** (`largest-rack`, one run), where the rates of `iperf3` allow 209. The machines' network stalled throughout: the median move's longest gap was **110 ms**, and **0.13% of the requests were lost**.
[The journal](where-the-time-goes.md) says where the time went.

**Among 4,000 real agents on 112 machines** (`separate-racks`), every route reached the 90 other racks within 500 ms. The ten draining racks' machines were short of CPU, and
**routes took up to 5 s to reach them**. The machines' own network lost 2.7% of the requests. [The journal](routes-on-separate-machines.md) has the runs.

## One VM's copy

`go test ./internal/move/pages -run '^$' -bench 'FirstPass|WholeMove/full'` copies 2 GiB of random memory over loopback, encrypted. The two versions alternated.

| | Ferry | Previous | Target |
| --- | --- | --- | --- |
| Four channels, Gb/s | **32, 34, 31** | 12, 22, 22 | 45 |
| Eight channels, Gb/s | **52, 51, 49** | 30, 31, 31 | 80 |
| The first pass, CPU seconds for each GiB at both ends | 1.8, 1.7, 1.8 | 3.7, 2.4, 2.4 | |
| With both checks | **2.0, 2.0, 2.0** | | 1.4 |

`go test ./internal/move/compress -bench Codecs` compresses [real programs' memory](codecs.md#how-it-was-measured). These are medians of five runs, for one core.

| The two hosts | Lightest codec | Middle | Strongest |
| --- | --- | --- | --- |
| Both have AVX-512 with VBMI2 | 1.70 times at 2,610 MB/s | 2.55 at 560 | 2.74 at 380 |
| Any others | 1.97 at 500 | | 2.72 at 180 |

## Silence beside virsh and QEMU

`test/debian13/run ./ferry bench silence` boots a fresh lab for each move, here on eight vCPUs. The guests are emulated, and have 1 GiB and no guest agent, with which a domain waits about 4 ms more. The rivals do not encrypt, and have a downtime limit of 1 ms, or 5 ms for Linux.
A cell has the median and the worst of a move's longest silence, in ms. Every move was accepted, at the default policy or at 250 ms for Linux.

| Guest | Moves of each | Ferry | Rival | Ratio | Target |
| --- | --- | --- | --- | --- | --- |
| A domain with no operating system | 37 | 25, 37 | virsh: 21, 172 | **1.2** | 0.6 |
| The same, with eight vCPUs | 37 | 32, 62 | virsh: 30, 166 | **1.1** | 0.6 |
| A Linux domain | 7 | 86, 104 | virsh: 58, 102 | **1.5** | 0.6 |
| Ferry's own guest, with no operating system | 15 | 14.3, 25 | QEMU: 14.5, 22 | 0.98 | 1.3 |
| The same, with eight vCPUs | 15 | 19.2, 25 | QEMU: 20.4, 63 | 0.94 | 1.3 |
| Ferry's own Linux guest | 7 | 52, 60 | QEMU: 171, 231 | 0.3 | 1.3 |

When one domain moves back and forth on CPUs that are kept awake, its ratio is **about 0.8**, its silence 40% less than under 0.2.0, and 64 GiB are no slower than 1 GiB. [The journal](domain-pause.md#the-figures) has those runs.

These are three or four moves each of Ferry's own guest, with no operating system, on six crowded vCPUs. [The journal](tracking-faults.md#three-more-marks) has the method.

| | Median | Worst | Target |
| --- | --- | --- | --- |
| Silence at 64 GiB, over that at 1 GiB | **2.3** | **1.9**, between the worst of each | 1.5 |
| A move's longest gap, over its pause's | 1.0 | **6.4** | 1.2 |
| Speed that a flat-out writer loses | **25%** | **34%** | 15% |

## Against QEMU

`test/debian13/run ./ferry bench qemu tiny` moves an emulated guest of 1 GiB, with no operating system, over 10 Gb/s. The contenders take turns. QEMU 10 has a downtime limit of 1 ms, and its destination is started before the clock is.

| | Seconds | Silence, ms | Requests lost | CPU seconds for each GiB |
| --- | --- | --- | --- | --- |
| Ferry, encrypted and verified | 0.8, 0.8, 0.9 | 13, 12, 12 | 0, 0, 0 | **3.6, 3.4, 3.7** |
| QEMU with multifd and TLS | 0.4, 0.6, 0.4 | 43, 12, 15 | 7, 5, 5 | 7.1, 11.0, 7.2 |
| QEMU with TLS | 2.1, 1.9, 1.7 | 12, 12, 13 | 4, 4, 4 | 12.7, 11.8, 11.5 |
| QEMU in clear | 0.3, 0.3, 0.3 | 10, 10, 15 | 3, 3, 4 | 2.2, 2.2, 2.4 |

Ferry takes **half** the CPU time of QEMU with multifd and TLS, and its target is a third. [An earlier version](qemu.md#against-qemus-own-migration) was also compared on Linux guests.

## Against virsh

`test/debian13/run ./ferry bench domains --runs 1 --age 3s` moves an emulated domain of 1 GiB that runs PostgreSQL, over 2.5 Gb/s. `virsh migrate` has TLS, four streams and zstd.
In one run of the present code on a busy machine, **virsh took 2.8 s and Ferry 3.8 s,** or 2.1 s if prepared. They sent 330, 482 and 19 MiB, and only virsh lost requests.

With `--uncompressed --scale N`, on 16 vCPUs, only Ferry compresses:

| Seconds | Ferry | Ferry, prepared | virsh | Target |
| --- | --- | --- | --- | --- |
| 1 GiB | **3.3** | **1.9** | 4.8, 4.6, 9.1 | half of virsh's; a fifth if prepared |
| 4 GiB | **10.0** | 2.9 | 14.7, 14.7, 14.6 | |

Both silenced the domain for 80 to 240 ms, and only virsh lost requests. [The journal](domain-speed.md) has more runs.

`ferry bench local-disks --runs 1` moves a domain with a local disk of 2 GiB over 1 Gb/s, in turn with `virsh migrate --copy-storage-all`. The second and third runs lost CPU time to the machine's host.

| | Ferry | Target |
| --- | --- | --- |
| Unprepared: time over virsh's | 1.07, 1.02, 1.09 | 1.25 |
| With data that compresses (`--text`) | 0.60, **1.24**, 0.73 | under 1 |
| Prepared, with 1% changed | 0.06 to 0.08 | 0.1 |
| A return: blocks sent over blocks changed | 1.01 | 1.1 |
| Silence beyond a shared disk's, ms | 1, **14**, 2, **6**, **16**, -32 | 5 |
| The guest's IOPS while a copy waits, % | **67**, 116, 101, **85**, 96, 103 | 95 |

`go test ./test -v -run TestDiskStallsOfARackOnCephBesideVirsh` moves four emulated domains on Ceph at once, there and back. Each writes every 55 ms. **Ferry missed its target of no longer stall than virsh's,** in all three rounds, on an overloaded machine:

| Longest wait between two writes, ms | Ferry | virsh |
| --- | --- | --- |
| The domains that moved | **389, 614, 288** | 300, 376, 264 |
| A domain that stayed | 281, 262, 169 | 145, 180, 163 |

### With reads from the disks

`test/debian13/run ./ferry bench bytes --age 5m --link 200Mbit` moves four emulated domains: PostgreSQL, a JVM, Redis and a quiet service. These are the means of one run, on four overloaded cores, which inflates Ferry's times.

| Over virsh's | Ferry | Without reads | Target |
| --- | --- | --- | --- |
| Bytes on the wire | **0.58** | 1.13 | 0.4 |
| Time | **0.82** | 1.42 | 0.5 |
| Both hosts' CPU time | **1.43** | 2.16 | 0.5 |

## Against FRR

`ferry bench fabric frr` spreads 1,200 routes to 4,000 endpoints at once. FRR 8.4.4 as the reflector took 4.7, 5.0 and 5.2 s, and Ferry's took 0.50, 0.44 and 0.41.
[Those runs](reflector.md#measured) date from before 0.1.0.

## Safety

A soak of 5,112 moves under 833 faults kept every safety promise. [The independent audit](audit-of-0.2.md) found no safety failure either, but played only 17 of its 127 stories on this release. It lists each promise, how it was checked under faults, every failure, and what was not run.
Local disks lost no flushed write in 1,000 power cuts with a modelled guest, nor in 1,875 aborted moves of real ones.

## What these figures do not show

- Every time given for a QEMU guest is from emulation. KVM, vhost-net, NFS and systemd have been tested only on hosts that were themselves emulated, and few moves of domains were among those tests.
- No VM used more than 32 GiB. [capacity.md](../docs/capacity.md) has estimates for racks of real size.
- The lab's switches are the kernel's traffic shapers, whose queues are deep. With shallow ones, [tenants lose packets](../docs/known-issues.md).
- The lab touches memory before the moves need it, because these virtual machines are slow to supply fresh memory.
- The lab's judge [excuses some harm](../docs/lab.md#how-the-judge-knows) while a fault lasts.
