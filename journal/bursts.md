# VMs that write in bursts

**Decision.** Each agent samples a few pages of every VM twice a second, and finds in that history how long and how fast the VM's bursts
are. Admission goes by that rhythm, and a move that cannot converge in a burst watches its VM, and leaves its path to others until the burst ends.

**The problem.** A profile lasts a quarter of a second, and admission took four. [long-bursts](../scenarios/long-bursts.yaml) has four VMs that
outrun the link for 6 s in every 14, so about four drains in five find one of them in a burst for that whole look, and were refused. Looking
for longer is no cure, because what can never move must be refused within 2 s. The evidence has to be there before the question is asked.

Unless a figure says otherwise, it is from a machine that was busy with other work, with a load of 50 to 130 on 32 cores.

## The history

The agent protects 16 windows of each VM's memory, and counts their written pages every 500 ms. The windows hold one page in 4,096, and at
least 256 pages. That bounds the cost to the VM: at most 512 faults a second for a small VM, and 61 for each GB written by a large one. Under KVM
a protecting scan also makes reads fault again, but only in those windows. No KVM guest was measured.

The cost to the agent is not the scan but the flush of the TLB after it, which interrupts the cores that the VM has run on. This is the CPU time of an
agent with 30 VMs of 64 MiB, over 20 s:

| | part of one core |
| --- | --- |
| no history | 0.37, 0.42, 0.41% |
| 32 windows | 1.37% |
| 16 windows | 1.19, 1.44, 1.37% |
| 16 windows, and a VM that has been steady for 20 s is sampled for one period in seven | **0.81%** |

Halving the windows saved nothing that the noise would show. About as many windows held a written page, and so needed a flush, and much of the rest is the waking of
30 goroutines. So an agent whose 30 VMs *all* have short rhythms, or have all just started, takes 1.4% of a core, and misses the aim of 1%.
A larger VM has wider windows but no more of them. That was not measured.

Only considered:

- **Hashing sampled pages** needs no protection, and would work during a move. Reading 256 pages of 30 VMs twice a second is 60 MB/s, which costs more.
- **The VM's count of page faults** is one cheap read, but counts only pages that have been protected, which is the expensive part.

## What counts as a rhythm

A VM has a rhythm if one of its bursts has been seen to end, it writes three times as fast in a burst as between them, and it has been quiet for
3 s in all, in spells of a second or more. A VM that was idle and has now been busy for a minute has none: nothing says that it will stop.

The rules about quiet time are there for a steady writer that is starved of CPU, which looks quiet for a moment. To get a rhythm it must lose two
thirds of its writes for 3 s. To be wrongly admitted without one, it had only to lose half of them in one profile of a quarter of a second. The history now also
works against that: a profile that is much calmer than every one of the VM's last periods is measured again, up to three times. `thin-uplink`
was wrongly admitted once in 34 starved runs before. That trial has not been repeated, and a VM has no history in its first second on a host.

The rhythm, and not the history, is kept in the keeper's label and sent in a move's offer. So it survives a restart of the agent and a move, until three cycles
have passed without a sign of it. The history stands still while a move is open, which for a prepared move may be hours.

## The wait

The rhythm decides only *whether* a move waits. *When* it goes is decided by what the source sees: it samples one page in 256 every 50 ms, until
the hot passes begin. While the VM is in a burst the move makes no hot pass, and its first pass gets only a link that no other move wants. That pass is
still worth making, because it sends the pages that the burst leaves alone.

A burst that begins during the hot passes shows as a long pass that is no shorter than the one before. The move then waits, and keeps its copy.
A VM without a rhythm gets one such wait, of up to 10 s, where its move used to be given up.

A VM whose bursts a throttle can tame, within its policy, does not wait. Waiting could cost it a deadline that it meets today.

## Results

On a quiet machine, long-bursts was drained in three runs of three, with no VM slowed and no packet lost. It took 4.4, 6.7 and 4.2 s, against estimates of
4.5, 7.8 and 4.8 s. Other fleets, on the busy machine:

| Fleet | Drain | Estimate | Sent, over its memory |
| --- | --- | --- | --- |
| 1 GiB VMs whose copies span several bursts, beside sequential writers and quiet VMs | 29.1 s | 23.9 s | 1.3 |
| VMs that are busy for 16 s in every 20, or whose working set drifts | 17.1, 17.6 s | 19.7, 18.7 s | 1.05, 1.7 |
| [bursts](../scenarios/bursts.yaml), after 12 s | 6.2, 7.7 s | 6.7, 6.3 s | 1.3, 1.7 |
| the same, with no history yet | 6.4 s | 5.5 s | 1.3 |
| a prepared drain of VMs that are busy for 5 s in every 10 | 5.9, 9.6 s | 2.9, 5.8 s | |

The simulator goes by each VM's place in its cycle, which is known to about half a second. Whether a move just makes a quiet spell or just misses it
changes a small drain by a whole burst, so estimates stay rough. A prepared VM's place in its cycle is not known at all.

## Wrong guesses

- *A burst writes three times as many distinct pages.* A working set of 19 MB is two fifths written in half a second even at 20 MB/s, so bursts of 300 MB/s went
  unseen and the drain was refused. The contrast is now taken between the rates that would explain the pages.
- *The history's 16 windows will do for the wait.* A sequential writer often crossed only one of them in 50 ms, and its burst was taken for over. One VM of 128 MiB
  was sent 7.5 times. With 128 windows and two quiet samples in a row it was sent 1.6 and 3.5 times.
- *A move that goes back to copying ahead need not be watched.* The controller sends a prepared move back there whenever it may not finish. The
  watch ended, the burst seemed over, and the move started again: 20 times in one burst.

## Refusing sooner

Admission planned the whole job again after each of its four profiles, and a full rack takes 0.5 s to plan. It now plans again only if a new profile lets a
blocked VM fit its best path. By calculation that refuses a full rack in 1.6 s instead of 3.1. A job that is late because of its VMs' writing, or is partial, is
still planned each time.
