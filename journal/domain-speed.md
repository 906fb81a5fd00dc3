# The speed of a domain's move, beside `virsh migrate`

A move now works while libvirt starts the destination's QEMU. The marks were twice `virsh migrate`'s speed unprepared, five times prepared, and a pause of 20 ms. [The guide](../docs/libvirt.md#speed) has today's figures.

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
