# The speed of a domain's move, beside `virsh migrate`

A move now works while libvirt starts the destination's QEMU. The marks were twice `virsh migrate`'s speed unprepared, five times prepared, and a pause of 20 ms. [The figures](#the-figures) are below.

## The problem

Nobody had timed [the relay](relay.md). The first run of `ferry bench domains`, with PostgreSQL in 1 GiB on four busy cores, gave 6.7 s unprepared and 2.2 s prepared, against 4.8 s for virsh. Timing each step showed why.

| Step | Took | What was done |
| --- | --- | --- |
| libvirt examines its QEMUs, once after it starts | 1.2 s on each host | The benchmark now has it do so first. |
| QEMU measures the dirty rate | 1.0 s | The agent hashes a sample itself, for 0.16 s. That also gives a curve and a compression ratio. |
| libvirt opens both jobs and starts a QEMU | 0.9 to 1.1 s | It is mostly libvirt's own: it asks QEMU for each of the CPU's features in turn. An unprepared move now copies meanwhile. A prepared one makes its local pass, with a cookie of the source's own making. |
| The relay rests twice, so that QEMU 7.2 forgets its rate | 0.21 s | Left out from 2 Gb/s on, where the relay reads at nearly that rate anyway. |
| The local pass | 0.6 to 0.9 s for each GiB | Nothing. One thread of QEMU's writes it into a socket, at 4 to 5 times the link. **That is the ceiling of a prepared move,** and only multifd on the source could lift it. |

The steps were timed before the changes, and the changes only together.

## What we got wrong

**We blamed shared cores for the estimate of `prepared-domains`,** which was 2.5 s. On 24 cores the drain still took 6.5 s. The planner's log showed that a domain which wrote 2 MB/s "needed" three quarters of the uplink,
to save a megabyte, and then left it idle during its local pass. So the domains went two at a time. The need now counts that idle time, and the pass's two constants are nearer to what was measured.
With the overlaps above, the drain took 3.1 s against an estimate of 4.0 s, in one run on 16 cores. Passes that do share too few cores are still not counted.

**The new profile claimed any compression ratio.** A controller drops a report of more than eightfold, so a nearly empty domain had no profile, and its drain waited. An old test found that after the change had been merged.

**The throttle gave less than half of its share.** Each vCPU that stopped sent SIGCHLD, which ended the stall's sleep; a comment called that harmless. `BenchmarkStalls` showed a share of 0.35 for 0.9, and 0.85 after the fix.

**The benchmark favoured its last contender.** The machine is itself a VM, and memory that it has never touched is slow. The three unprepared moves of 1 GiB took 4.95, 4.38 and 3.15 s, against 5.15, 4.57 and 4.42 s for virsh.
The first also had a pause of 346 ms, while another benchmark wrote to the disk, and lost 74 requests. That is about what the guest's own socket cannot hold after 472 ms, but we did not read its counters.
The benchmark now warms memory before each move, and widens both sockets. The next 12 moves lost no request, but none had so long a pause.

**What is left unprepared.** 2 GiB on the wire took 9.8 s, where the link needs 6.9 s. About a second is fixed. We have not found why the link idles for the rest, or why the ratio was 2.1 there and 2.7 in the first run.

## The pause

One pause of about 50 ms, on a machine whose CPUs were taken away for a quarter of the time:

| Part | ms |
| --- | --- |
| libvirt lets QEMU go on, and the last pages | 12 |
| The destination loads the devices, while the source is sealed | 10 |
| The release | 2 |
| libvirt's `Finish`, which is the commit | 18 |
| libvirt's `Resume` | 6 |

A prototype saved 7 to 10 ms by letting `Finish` resume the guest. It was not built, because it weakens the gate: today a commit that fails proves that the guest has not run, and the source takes it back.
A libvirtd that died in such a `Finish` would leave the VM in doubt. Calling `Finish` before the release would let `virsh resume` run a second copy. Neither would reach 20 ms from here.

**A call-off** had the guest running 3 and 6 ms after the watchdog's limit when the source's agent was frozen, and 10 and 15 ms when the destination was, by QEMU's own trace. The mark is 12 ms.
On the machine of the table above it took 8, 9, 17 and 18 ms.

## The figures

`ferry bench domains` moves a domain that runs PostgreSQL over 2.5 Gb/s. virsh has TLS, four streams and a downtime of 20 ms. These runs had `--age 3s`, 16 AMD EPYC vCPUs, and libvirt 9.0 with QEMU 7.2 under emulation, which adds to every silence.

| Memory | Contender | Seconds, each run | Silence in ms | Requests lost |
| --- | --- | --- | --- | --- |
| 1 GiB | Ferry | 3.65, 3.63, 3.32 | 133, 141, 242 | 0, 0, 0 |
| | Ferry, prepared | 2.15, 1.72, 1.78 | 172, 166, 120 | 0, 0, 0 |
| | `virsh migrate` | 4.58, 4.57, 4.47 | 198, 165, 139 | 32, 35, 23 |
| 4 GiB (`--scale 4`) | Ferry | 9.81, 9.96, 9.48 | 158, 132, 110 | 0, 0, 0 |
| | Ferry, prepared | 3.00, 3.14, 3.17 | 110, 151, 156 | 0, 0, 0 |
| | `virsh migrate` | 14.68, 14.97, 14.79 | 195, 79, 147 | 37, 29, 39 |

At 4 GiB Ferry is 1.5 times as fast unprepared and 4.7 times prepared, and so misses its targets of 2 and 5. Its estimate of an unprepared move was a third to a half too low.
In `scenarios/domain-pause.yaml` the median pause is 42 ms, against a target of 20.
The throttle's stalls have a median of 1.2 ms (`BenchmarkStalls`).

## A second attempt, which gained nothing

Every step of an unprepared move of 2 GiB was timed, once, on six busy cores. The move took 6.3 s, of which the link needs 2.5 s.

| Step | Seconds | Is the link busy? |
| --- | --- | --- |
| Admission: the profile, and both hosts' checks | 0.5 | No |
| Staging | 0.1 | No |
| libvirt opens the jobs and starts a QEMU, with about 400 `qom-get` in turn | 2.4 | Yes |
| Pouring the cache into that QEMU, and reading it back | 0.3 | No |
| The rest of the first copy | 1.8 | Yes |
| Comparing all pages after QEMU's first pass, twice under emulation | 0.6 | Hardly |
| Reading the held end of that pass, and the hot passes | 0.3 | Hardly |
| The pause, and the source's check | 0.2 | No |

So we began QEMU's first pass while the destination's QEMU starts, as a prepared move does. We also sent all of the memory before comparing any, and compared with `Changed` in place of `Sync`.
[The patch](domain-speed-early-pass.patch) has all three, which were timed only together, with `ferry bench domains --runs 1 --age 3s --scale N`. The versions alternated, and both sizes ran at once, on 16 quiet AMD EPYC vCPUs each.
Three of the six runs met a time limit that we had set too low, and gave no figures.

| Seconds | Before | With the patch | `virsh migrate` | The link alone |
| --- | --- | --- | --- | --- |
| 1 GiB, unprepared | 3.28 | 3.21, 3.23 | 4.81, 4.64, 9.10 | 1.6 |
| 1 GiB, prepared | 1.93 | 1.85, 1.70 | | |
| 4 GiB, unprepared | 10.02 | 10.78, 10.73 | 14.74, 14.73, 14.64 | 7.1 |
| 4 GiB, prepared | 2.89 | 3.07, 2.71 | | |

**The patch was dropped.** At 4 GiB it is slower, probably because the comparison no longer overlaps the copy. It also failed `TestADomainIsNotPausedWhileItsStorageIsStalled`: the pause came 120 ms after the stall, before that was noticed.

**What stands in the way.** At 4 GiB Ferry sends 2.2 GB where virsh sends 4.2, so even a link that never idles gives 2.07 times virsh's speed. Only stronger compression leaves room for the mark of 2.
At 1 GiB, five times virsh's speed is 0.95 s, and libvirt alone takes 0.9 s to start the destination's QEMU. Only a QEMU that is started before the drain avoids that, and it would keep a job open in libvirt.

**The estimate** assumed that the first copy hides the whole local pass. It was 1.90 s for 3.28 s, and 6.65 s for 10.02 s. It now adds 0.65 of that pass, which was fitted to those two moves, and has not been checked on others.

**The pause** was 38 to 54 ms in these runs. In libvirt's own log of one pause of 69 ms, on busy cores, 29 ms passed between the end of the destination's load and the guest's start.
That was five commands of `Finish` to QEMU, and then `Resume`; Ferry's release and its messages took about 4 ms of it. The 27 ms that was the starting point of the mark matches the prototype's figure without Ferry's seal and commit.

To see whether the pause had grown, each version moved the tests' one-sector guest with 512 MiB eleven times, alternately, on six busy cores. From QEMU's `STOP` to its `RESUME`, the medians were 82, 63 and 79 ms for 85a756e2, and 69, 69 and 59 ms now.
That shows no growth, but the noise could hide 15 ms. They have not been compared on a quiet machine.
