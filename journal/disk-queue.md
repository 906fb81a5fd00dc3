# One queue for the copies of local disks

Every copy of a VM that does not run takes a place in one pure queue, `controller/diskqueue`. A restart takes its place before its VM is shut down, and interrupts the copies of stopped VMs.

## The problem

An independent review of the design found it ([bug 1210](bugs/bug-1210-off-while-it-queues.md)). `diskmove` had a lock for each host, a job had its own bookings of its cap, and the planner knew of neither.
A restart met the lock only after its shutdown. Four equal VMs were off for 21, 38, 57 and 76 s. A VM with a 4 MiB disk was off for 123 s behind another job's stopped VM.

## When may the next guest be shut down?

| Option | Verdict |
| --- | --- |
| At once, as before | Each VM is off for all the copies before its own. |
| Only once its hosts are free | No VM is off for longer than its own copy. But the link idles during each shutdown, so an accepted drain misses its deadline. [Bug 889](bugs/bug-889-a-restarts-copy.md)'s first fix was undone for that. |
| Always when at most 20 s of copying are ahead | The link never idles, but small disks keep VMs off for up to 20 s without need. Only considered. |
| **The second while the window has a whole grace for each VM, and else the third** | Chosen. |
| Copy while the VM runs, and send the rest after its shutdown | Only considered. Without a log of writes, both hosts must read the whole disk again, which takes about as long as a fast link does. |

The first version gave the first guest all the time that the others did not need. In the model of `restartdisks_test.go`, the last of six restarts then missed the window by the seconds that each step takes. A guest now gets half of that time.

## The cap

A job's cap could be shared between its live moves and its restarts' copies. That was considered, and dropped: a live move is admitted at the whole cap, and might not converge at half of it. So in a capped job they take turns.
A copy yields when its cap changes, and goes on at the new rate. Nobody can change the cap of a job that has ended, so a restart that outlasts its job goes by the cap of the order.

## The admission

Nobody knows how long a guest takes to shut down, so there are three figures.

| Figure | Counts | Effect |
| --- | --- | --- |
| The least time | Writable files, at the whole link or cap | It refuses a VM. |
| The estimate | All files at four fifths of the link, their reading back, and a boot | It is shown. |
| The slow time | That, and guests that ignore their power buttons | The dry run says AT RISK. |

## What is left

- A copy's time is forecast from its link, and from a guess at its drive. In a short window, one VM may therefore shut down early behind a copy from a slow drive.
- A cap that is set while both a live move and a restart's copy are under way applies to each of them separately, until one ends.
- Without a cap, a restart's copy is not booked on the links beside live moves.
