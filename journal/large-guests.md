# The pause of a large guest, and of one with a generous policy

**Decision.** A pause scans on every core, and the forecast and the stop rule count on that. A generous `max_silence` buys neither a longer check nor a longer last pass.

## The problem

On six cores, a guest of 64 GiB was refused at the default policy, and a stand-in of that size was aborted as writing too fast, at 20 MB/s (bug 1240). With a `max_silence` of 250 ms,
a full guest of 1 GiB was silent for 40 ms, and for 18 without the check of its whole memory. An independent study of the silence measured those.

## The scan

The kernel visits every entry of a page table, which takes 0.6 ms of CPU for each GiB. So 64 GiB on small pages need 38 ms ÷ the cores: 7.6 ms on five, and 1.2 on 32.

- [Whole huge pages](tracking-faults.md) take 0.04 ms for each GiB, so a real guest's scan follows the blocks that it has written. Memory that is mostly holes has no huge pages, and gains nothing.
- The last scan had a whole number of threads for each channel, so six cores gave four. Threads now take one stripe at a time.
- A hot pass still scans on its channels alone, to leave cores to the VM. The stop rule takes off what the pause's threads would save.
- The forecast divides the scan among those threads, and lets it hide behind the saving of the devices. An emulated guest of 64 GiB then fits on five cores, with 1 ms to spare.
- A move whose passes are mostly the scan now says so when it gives up.

`real-sizes.yaml` has stand-ins of 4 to 64 GiB on small pages. These runs had 32 cores of their own, and every move committed. The later three had first passes at ordinary priority.

| | Pause of 64 GiB, ms | Silence: median | Worst, of 8 allowed |
| --- | --- | --- | --- |
| a5fe861a, one run | 11.1, 11.1 | 8.6 | 14.2 |
| Now, three runs | 8.5 to 9.5 | 8.2, 6.8, 7.6 | 11.0, 8.4, 18.8 |

**The limit is missed.** A VM of 4 GiB is paused for 6.4 to 8.8 ms too, so what remains is mostly the handover, and the 2 ms that reread recent pages.

## The check

`check_silence` is the `max_silence` under which the check must fit, and is 50 ms by default. A VM therefore gets the check exactly where the default policy would give it one,
or where it takes no longer than the partial check. The study's prototype capped the check at 5 ms, which would have checked less than before.

## The last pass

A forecast whose last pages take over 25 ms now throttles the VM, if that at least halves the pause. We put this in the forecast and not in the stop rule. The rule sees only
times, and would throttle a VM whose passes are long because its host is busy. A dry run also shows the throttle this way.

## Considered, and not built

| Option | Why not |
| --- | --- |
| Scan only the blocks that recent passes found written, and the others beside the handover | It hides the scan behind the loading of the devices, which gains up to 7 ms on five cores and 1 on 32. But a write to any other block calls the pause off, and costs the destination its QEMU. |
| Prove by the count of faults that no other block was written | A fault is counted for the task that takes it, which may be a kernel worker. So that is no proof. |
| Learn the faults' addresses from the kernel | An eBPF program on the fault handler was refused on our machines. |
| Load a guest's devices while they are being saved | With QEMU alone, a study gained 0.4 to 1.8 ms. Ferry would gain less, since the load must follow the last pages, and keepers would need new requests. A guest's silence thus stays near 1.75 times tuned QEMU's. |
