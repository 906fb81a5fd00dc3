# The judge: evidence from outside the agents

**Decision.** The lab records evidence from outside the agents, such as clients' requests and kernels' route tables, and a
pure package judges that record afterwards. Bugs planted on purpose show that the judge can fail a run.

An agent that is wrong about a move will also report wrongly about it. [The lab's guide](../docs/lab.md#how-the-judge-knows)
lists the evidence for each promise. All figures here are from a shared 32-core machine that was busy (load 45 to 110), so
they are upper bounds.

## Linearizability without a search

Clients read a counter in the VM's memory, or add one to it. The plan was to give their history to porcupine, a
linearizability checker. We timed it on synthetic histories of one VM.

| history | porcupine | direct check |
| --- | --- | --- |
| 10,000 operations | 46 ms | 2.5 ms |
| 100,000 | 1.6 s, 1.5 GiB allocated | 3.1 ms |
| 10,000, with 30 unanswered writes and one wrong read | no answer in 10 s | 0.5 ms, and names the read |

A run of rack-slice has 2.9 million operations, and every cut leaves hundreds of writes unanswered. But the answer to
"add one" is the write's place in the order, so there is nothing to search for: sort by value, and do everything as early
as it can be done. That is 40 lines. Porcupine remains as the reference for that code: a test gives both 20,000 small random histories,
over a quarter of them wrong, and they must agree on each.

A whole record of rack-slice (83 MB; 4,000 endpoints, 120 moves) is loaded and judged in 2.8 to 3.2 s and 0.8 GB.

## Clients that add little noise

No thread wakes when a reply arrives. Once a millisecond a client sends what is due in one `sendmmsg`, and collects what has come with
one `recvmmsg`; the kernel's timestamp says when each came. The history goes to disk from another thread, at 13 bytes a
request. At 30,000 requests a second a client takes 36 to 45% of a core, 0.6 points of it in user space: the rest is the
kernel forwarding its packets.

A prober sending 1,200 a second took a surprising 13 to 16%. Each sleep let Go's scheduler take its processor away and
wake other threads. Sleeping in a raw system call brought that to 5 to 7%, in alternating runs.

Probers sit on a host outside the racks. On any other host, a VM could move in beside its prober, or a fault could take the
evidence away along with the VM.

## The judge can fail a run

`test/planted_test.go` builds Ferry six times, each with one source file changed through `go build -overlay`, so the
product has no switch for any of it. Each scenario must pass with the real binary, and fail with the planted one.

| planted | the judge said |
| --- | --- |
| resume on timeout | `one_copy`: db-0 ran on both r0h0 and r1h0 for 11.6s |
| delete on `committed` | `never_lost`: the move never settled, and the source's copy is gone |
| a lost dirty page | `identical_memory`: the whole memory and what landed hash differently: a write was missed |
| a lower sequence accepted | `sequence_order`: crowd0 replaced its route, sequence 3, with one of sequence 2 |
| advertise before commit | `sequence_order`: crowd0 took a route before that move could have committed |
| no redirect | `loss`: 1540 requests, 810ms of its traffic |

Two of these bugs show only with an added fault. Without a redirect a move loses only its pause and a few milliseconds more, which the
promise allows, so that test makes the reflectors lag. And lagging both reflectors did not bring out the lower sequence;
the test lags one.

The judge's first real run failed as well: the controller had called a rack drained with all six VMs still on it.

## Where the judge was wrong

About 220 single faults, judged with the milliseconds, were read by hand, to tell the judge's errors from Ferry's.

- **An excuse hid a bug.** A client on a host that had rebooted was never connected again. The judge gave a rebooted
  host 5 s, the run ended sooner, and it passed with 19,668 requests "excused". Now a client that is never heard again
  gets 1 s.
- **The end of the run hid a bug too.** The run ended with the last fault, so an endpoint that never caught up was excused to the
  end. The lab now keeps the record open until the endpoints say that they have caught up, and for a second at least.
- **Too broad:** a cut between source and destination counted as striking the source's service. The source can still
  reach the store then, and must resume in time. A case in the unit tests found that one.
- **Too narrow:** an endpoint had 500 ms from a fault's end. After cuts and restarts of 2 to 7 s it took up to 991 ms,
  and 1.6 s with 4,000 endpoints reconnecting. The promise is about reachable endpoints, and the report is to give the
  time to recovery, so an endpoint came to count as away until its next route. That was too broad in its turn, and
  [the audits](audit.md) had it cut down to reflectors that restart. [That too is gone](catching-up.md#after-a-power-cut).
- **`unchecked` was right.** When a destination was cut off for good after resuming, nobody ran the whole-memory check.
  The cure was in the agent, which now hashes every copy that it has let go of, settled or not.

## Left as it is

- If a destination dies after answering clients and before its move settles, `recover` undoes confirmed writes. The
  operator is warned, and the judge still fails the run: nothing excuses that.
- The hashes come from the agents. The clients' counter is the independent check, and it covers only one page.
- Close probing begins at `copying`, once the first stripe of pages is sent. Until then a VM is probed every 10 ms.
- A route that a host holds for under 100 ms, outside a handover, can be missed. The other endpoints record every one.

## Comparing the bytes itself

For identical memory the judge had only Ferry's own digests, so a bug that both hosts shared would pass. The obvious cure is to hold each move at `transferred` and
compare both memories there. We rejected it unbuilt: 16 MiB takes milliseconds to read, and that would be added to the very silence that the lab measures.

Instead the stand-in notes each page's hash just before it first writes that page on a new host. What a copy arrived with can then be told at any later time. The
lab holds the *source* at `checked`, after the VM has resumed, and reads both memories through `/proc`. No pause grows, and a move ends some milliseconds later. It does so on
one machine, when no VM has over 64 MiB and all have 512 MiB at most. A real guest keeps no such notes, and is left to [the audit](audit.md).

At the end of a run the lab also finds every guest's memory file that any process on a host has open or mapped. More full ones than copies is a leak.

A refused drain was once charged with a move that a preparation had opened. The judge had taken a preparation to end when *any* later drain began, though a drain that fails
hands the copies back. One function, `owns`, now says which step a move belongs to.

## Two excuses that were too wide

The judge let its own comparison be missing in any scenario that had a fault, even a dead reflector. It now asks for the fault that took a copy away: a power cut on
either host during the move, or a fault after which the VM left its destination again before its source had ended the move.

A timed fault that stopped a source's agent after `transferred` was excused, though the agent might not have released the VM yet. A broken watchdog could hide there.
The agent's own `released` event would not do as evidence, since the very fault can lose it. The keeper outlives the agent, so it now records each release beside the
hypervisor's witness, and only a release in that pause, before the fault ended, is an excuse.

A timed fault on the *destination* between `transferred` and the release is still excused, if the release follows. The destination has by then said that it
can run the VM, and no source can know that it has died since.
