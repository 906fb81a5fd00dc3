# The stand-in

**Decision.** The lab's stand-in for a VM runs on pinned threads that avoid Go's scheduler, with one writer thread for each
500 MB/s. It never makes up the writes that it misses while throttled, so a throttle costs exactly its share.

**The problem.** rack-slice runs 120 stand-ins beside the system that it measures, so a quiet one must cost next to
nothing. A busy one must keep its rate while every write takes a fault, or a move would look better than it is. Figures
are from 32 vCPUs with light other work.

## Go's scheduler cost six times what the guest did

The first version (69bdf5c) slept in ordinary blocking system calls. Each time it woke, it woke the runtime's monitor
thread too, which then polled for a while; and every 10 ms each thread was preempted and handed back. A context switch
costs about 25 µs of CPU here. Each cell gives the share of one core, and the context switches a second.

| 512 MiB VM | ordinary system calls, 5 ms tick | pinned threads, 10 ms tick (b4f7e11) |
| --- | --- | --- |
| writing 5 MB/s | 4.1%, 1,520 | 0.7%, 257 |
| and probed every 10 ms | 7.0%, 2,788 | 1.1%, 295 |
| and probed every millisecond | 14.6%, 5,993 | 2.7%, 1,021 |

For 120 VMs that was eight cores, and is now little over one. The price is two `linkname`s and a rule, both in `vcpu.go`:
a guest's goroutines never block in Go and never allocate. A request to a VM writing 900 MB/s, from a sleeping client
through sleeping cores, takes 104 to 129 µs, down from 172. The answering thread had real-time priority for these figures.

## One writer for each 500 MB/s

Before the design we had measured 3.2 GB/s for one thread under tracking, so we began with a thread for each 1,000 MB/s. That
was too few when memory is write-protected again continuously (`go test -bench Tracking ./internal/vm/keeper`). The table
gives the write speed that was lost.

| MB/s for each thread | at 900 MB/s | at 1,800 MB/s |
| --- | --- | --- |
| 1,000 | 2.5% | 16% |
| 500 | 0.1 to 0.3% | under 0.1% |
| 300 | 0 to 0.2% | under 0.1% |

Random bytes come from one multiplication for each eight. Untracked, 900 MB/s takes 0.33 to 0.39 of a core.

## Stalls are not made up

A writer may make up 10 ms of missed writes, and a throttling stall lasts one millisecond. A writer that can do several GB/s
would therefore make up every stall, and throttling a 200 MB/s VM would do nothing until it took over 90% of its time. No
guest that is busy computing behaves so. So the keeper reports stalled time on a shared page, as KVM reports steal time, and
the stand-in gives up the writes that fell due in it. A throttle then costs exactly its share, which is also the strictest
reading for the judge. Time lost to anything else, such as a busy host, is made up as usual.

No information flows the other way: the copy engine still learns how a VM writes only by watching.

## Where the scenario format left us a choice

The working set is a run of adjacent pages at a random place, and `drift` moves it clear of where it was. Zipf's ranks are
scattered over it anew at each drift. Zero and text pages are scattered over all memory in exactly their shares. Text
compresses 3:1 page by page under zstd's fastest level. The first page holds the registers and the writers' state.
