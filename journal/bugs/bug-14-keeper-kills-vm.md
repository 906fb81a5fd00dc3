# Bug 14: a keeper's death kills its VM

**State:** fixed. A guest outlives its keeper at any instant, with or without an agent. Its gate is in a locked state file, and its hypervisor holds its descriptors.
[The present design](#the-second-fix-a-state-file-a-lock-and-a-store-in-the-hypervisor) replaced a first one of wills and deputies, which comes first below.

**How it showed.** By reading. Any `kill` of a keeper ended its VM. Nothing steered the OOM killer, so a copy that was being staged could cost another tenant its running VM. And any error of a release or a
resume had the source destroy its own copy, even if the keeper was alive.

**The cause.** The hypervisor was set to die with its keeper, because only that process had its monitor, its port, its disk's locks and its gate.

## The first fix: wills and deputies

This section describes 85a756e2, and names files that are gone.

- A keeper ignores SIGHUP, SIGINT, SIGQUIT, SIGTERM and SIGABRT.
- It sets its own `oom_score_adj` to -1000, and a staged hypervisor's to 1000 until the resume. The memory of a staged copy that has died is freed, and not kept as a spare.
  The -1000 needs CAP_SYS_RESOURCE, and has not been tested with it.
- A source whose release fails calls the pause off. One whose resume fails asks again, for as long as the copy exists. An agent does not forget a copy that it has failed to destroy.
- No copy is staged into memory that the host lacks. An offer says how much memory the VM really uses. The destination needs that, and 256 MiB, within `MemAvailable`, less what its other staged copies
  are still to take. It frees its spares first. Such a refusal comes as the move is staged, and a dry run does not show it. A source of 0.1.0 does not say, and is not refused.
  An independent review found that this refused libvirt's domains wrongly. Their reserved huge pages were asked of `MemAvailable`, which has none, and what had arrived of a staged domain was counted twice.
  Both hosts now go by the ordinary memory of the domain's QEMU. That has not been tested on real huge pages.
- A copy whose guest has run outlives its keeper.

**How a guest outlives its keeper.** The keeper leaves a *will*: one message with its label and all its descriptors, unread in a socket that the agent holds too (`vm/keeper/will.go`). So no file
is ever closed and no lock lapses. If the keeper dies, the agent starts another on the will, and repeats the request that was under way. Three rules keep that safe.

1. A will says either that the guest may run, or that the copy is released. The keeper takes it back before that changes. A staged copy has none, since its source still has the VM.
2. The hypervisor holds a pipe, its *lifeline*, and the kernel kills it when the other end is last closed. Only the keeper and the will have that end. So a guest whose keeper and will
   are both gone is dead, and the next agent may say so, as before. A power cut ends it too. The agent does not call a copy gone while there is a will, even if no keeper can be started.
3. Each agent that connects gets a new socket, and the last one's is emptied. So only one process can start a keeper.

The new keeper asks QEMU for its state, since the old one may have heard an event and not acted on it. It has QEMU repeat the system calls that the old one had taken and not answered.

| The keeper dies | What the next one does |
| --- | --- |
| as it serves the disk | QEMU dials a socket that is in the will, waits, and repeats the requests that had no answer (`disk/door.go`). The move goes on. |
| as the disk changes its path | It keeps the image's size fixed, and asks QEMU which path it is on. |
| under a throttle | It ends the stall. The agent's next order brings the throttle back. |
| in a pause | It resumes the guest, as the watchdog would. The agent's release is refused, and the move pauses again. |
| after the release | It leaves the copy paused, for the agent or an operator to decide on. |
| in a shutdown | It presses the button again, and cuts the power at the same time as before. |
| with no agent | A keeper whose agent has hung up starts a `ferry-deputy` at once, which holds the will and becomes the next keeper. It replaces a deputy that dies (`vm/keeper/deputy.go`). |

An independent review killed keepers about 2,000 times, when only a guest in no move had a will: under disk writes, at random steps of a pause, and in a lab's moves with agents frozen. No guest ran twice, lost a write, or ran after it was said to be gone.
It found that no test failed without the first rule, or if an agent kept a replaced keeper's will. Each now has one.

A second review killed keepers 136 times at random under a busy qcow2 disk, in throttles, pauses and moves, 300 times as an agent connected while a deputy had the will, and at each phase of a lab's moves. No guest ran twice or lost a write.
Two died between two wills. By reading, it found that an agent which had been frozen for 30 s killed a successor that had already greeted, and went back to the older will, which could name the wrong path of the disk. It now keeps
the newer (`TestAnAgentThatHearsASuccessorLateKeepsThatOnesWill`). The smaller buffer slowed single writes of 1 MiB by about 15%, and neither eight at a time nor small ones.

**A dead keeper's call could land late.** A later review found that the first fix could lose a write on NFS. The client lets a killed process end, and leaves its call with the server. So a dead keeper's discard could land
after QEMU had repeated it, and zero what the guest wrote next. With Linux 6.1 as client and server, and the export frozen, a killed process's discard and its write each landed after a later read had been answered.
A keeper now counts its calls in memory that the next one inherits (`disk/unfinished.go`). On local file systems, devices and FUSE, a process lasts until its calls have ended. On NFS the next keeper waits out
the writes, by one read through the page cache, which the client holds back until they have ended. That was seen to work in the same experiment. The tests stand in for NFS.

**What that left.**

- *The keeper dies together with the holder of its will.* That is before it has started a deputy, which it does as soon as its agent, its last deputy or the last keeper has gone, or while it is stuck and so has not noticed that, or if both are killed.
  It starts at most one deputy in 100 ms. At first it waited a second, to spare an agent that restarts the competition, and did not replace a deputy that was killed. That was found by reading.
  A frozen agent that is then killed is such a holder. A deputy for every VM at all times was tried: see below. QEMU cannot hold the will: a guest that broke out could read it, and take the port and the userfaultfd.
- *It dies in a discard on NFS, or in any write or discard on another network file system.* The next keeper ends the guest, and says why. The client has forgotten such a discard, so nothing shows when it is over.
- *It dies after small reads of 500 different blocks have failed in one move.* QEMU may be about to write what it did not read (`disk/unread.go`), and the list that the next keeper inherits is full. That keeper ends the guest.
- *It dies between two wills:* as it releases its copy or resumes a released one, as an agent connects, or as a guest first runs. Each lasts as long as one step of the keeper's, and a resume as long as the hypervisor takes.

An independent review killed the agent of 31 stand-ins on four cores, and then a keeper. The guest was lost after gaps of 5 and 20 ms, and lived after 50 to 500 ms. Twenty-five quick restarts of the agent, and killing every deputy five times and then
every keeper, lost no guest and left no second keeper or stray deputy. While the deputies started, no ping was lost, and the slowest took 14 ms.

**A standing deputy was tried, and dropped.** The audit lost guests when it froze an agent, killed a keeper, and then killed the agent. So each keeper was given a deputy at all times, which shared the agent's locker, and
became the keeper once both had ended. The agent emptied the old locker when it had replaced a keeper. That saved a stand-in in the audit's case, three times of three, for 1.2 MB of private memory and eight threads for each VM.

But it breaks the third rule, since two processes can then start a keeper. When the agent was killed just after it had started a successor, the deputy started another, and the guest had two keepers. The next agent
released the copy through one. The other was then killed, its deputy resumed the guest, and **the released copy answered requests**, three times of three. In a move that is a second running copy, which is worse than the bug.

Two other ways were only considered. A deputy that starts when the agent seems frozen, or one holder for a whole host, has the same race. Without the lifeline the guest would run on with no keeper, where no agent could find or stop it.
What is left to try is a lock on the will that a successor takes and holds, with the successor itself emptying the old locker once its own will has a holder. That changes how every keeper is replaced, and needs the reviews' thousands of kills again.

**What it cost.** A keeper can be ended only by SIGKILL. Each restart of an agent starts and ends a deputy for each VM. The memory of a staged copy that dies is sent again. An agent has one more descriptor for each VM, and about ten more for each are in flight, which the kernel counts against
root's limit on open files in any process that lacks CAP_SYS_ADMIN and CAP_SYS_RESOURCE. A keeper reads its will back in a release, in one system call, and makes another after it has answered.
QEMU's end of a disk's socket has the kernel's usual buffer, and no longer 1 MiB, which may slow large writes in a move. A keeper that dies in a stall or a pause leaves its guest silent until the next has started. A keeper that is replaced loses the console's
earlier output, perhaps one frame, and the knowledge of which signal later ends its hypervisor. Under systemd it gets a scope of its own, beside its hypervisor's; that has not been tested, nor has KVM.
Keepers of 0.1.0 get none of this until their VMs move.

## The second fix: a state file, a lock, and a store in the hypervisor

**The problem.** A guest's descriptors lived only in processes that can be killed, so some pair of kills always ended it. The gate lived with them, so it had to be taken back before each change, which left gaps.

**The decision** is in `vm/keeper/reattach.go`.

- The gate and the label are in a state file. The keeper writes it before it resumes a guest, and before it answers a release. If it dies between a release and that write, nobody has heard of the release, so the guest may run.
- Each keeper holds a lock on that file for life. That is what the standing deputy lacked. The file also numbers the agents, so an agent that has been cut off can start no keeper.
- The descriptors wait in the queue of a socket that the hypervisor inherited, and knows nothing of. A new keeper takes that socket with `pidfd_getfd`, and recognises it by its `SO_COOKIE`.
  The lifeline's other end is in there too. So a hypervisor outlives its keeper exactly when another can take over, and a staged copy, whose store is empty, still dies with its keeper.
- If the keeper cannot write the file, it empties the store. No keeper can then act on an old gate.

An independent review proposed to recover each descriptor by itself instead. We considered that, and did not build it:

| Descriptor | That proposal | What it would lose |
| --- | --- | --- |
| The port | a persistent TAP | Its queue is purged at the last close, with the frames of a pause. It would also outlive a guest that died with no keeper. |
| The disk's locks | QEMU's own copies | QEMU has none until a second after a move, so the locks would lapse just when two copies exist. |
| The monitor | a listening socket | A dead keeper's unread `cont` would no longer be ordered before the next keeper's commands. |
| The userfaultfd | inject a new one | The move under way, and the agent's old one blocks a new registration. |

**We had ruled this out wrongly.** The first fix says that QEMU cannot hold the will, because a guest that broke out could take the port and the userfaultfd. Neither gives it anything new. Frames written to the port meet the same filter as those from its own TAP.
It can already hide writes from tracking, through the memfd. What it must not have is the gate, the label and the keeper's listening socket, and those are not in the store. It could refill the store with other descriptors, so a keeper believes only
a message that the kernel says came from the keeper's own user. It can write to the page through which its delegated calls come, so the keeper now checks the mode of `fallocate` itself.

**What it costs.** There is no deputy, so at first a guest whose keeper died while its agent was down had none until the agent was back. That was [bug 219](bug-219-a-guest-without-keeper-or-agent.md).
If a guest powers itself off between two keepers, it is listed as lost and not as stopped, unless a shutdown had been ordered. A release costs two small writes to the run directory, and a first resume those and one message. Each copy has a state file of 64 KiB.
In three alternating runs of `BenchmarkPause`, on a crowded machine, the median release took 455, 480 and 338 µs, against 388, 409 and 328 µs at 85a756e2. The pause, which writes nothing, differed as much.
A lab must now find a QEMU that has no keeper, to cut its power. It goes by the namespace of QEMU's console.

**Earlier keepers.** A keeper of 85a756e2 still gives its agent a will. The agent keeps that keeper's program open, and starts it again if the keeper dies (`vm/keeper/previous.go`). So its guest is as safe as before, and is fully covered from its next move.
Reading the old will in the new keeper would have kept its format alive, and the old hypervisor has no store. A keeper of 0.1.0 is adopted, so that its guest keeps its routes, but its guest is not moved. The agent's health names that guest.

**The evidence.** `randomkills_test.go` runs a real agent process through a source's steps, and kills it and the keeper at a random instant, in either order, or as it starts a keeper. A released copy's label is a hash of its memory, so any later run shows.
With `-kills 1000 -kill-seed 2`, on three cores of a crowded machine, no guest died and no released copy ran. The test fails within a second if the keeper does not save its release. These are the steps in which the kills landed:

| Guest | Adopting | Disk's switch | Throttling | Preparing | Pausing | Saving | Releasing | Released | Resuming | Resumed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A stand-in | 27 | 0 | 395 | 55 | 67 | 82 | 85 | 252 | 32 | 5 |
| QEMU 7.2, on qcow2 | 69 | 200 | 127 | 129 | 84 | 120 | 34 | 161 | 44 | 32 |

The audit's stories `guests-orphaned` and `guests-keepers-in-moves` ran twice each. Side by side on those three cores, both failed, though no guest died. Their guests waited for a core three times as long as they ran, fell 20 s behind, and lost requests.
One was also silent for the 2.8 s in which it had neither keeper nor agent, probably waiting for its disk. One at a time, both passed.

In a lab of 85a756e2 whose agents were then upgraded, a Linux guest outlived two deaths of its old keeper, and was drained. In one of 0.1.0, both guests ran on and were named, and the one that we rebooted then moved.
None of this has run under systemd, on NFS or under KVM.

## What no design removes

While a keeper carries out a guest's disk calls, it can die in one. NFS forgets a killed process's discard, and other network file systems its writes too, so nothing shows when such a call can no longer land on top of a later write.
The same holds once a keeper has died after reads of 500 different blocks failed in one move, because QEMU may be about to write what it did not read. In those cases the next keeper ends the guest and says why, which keeps its disk whole.

**Tests.** `reattach_test.go` and `randomkills_test.go` in `internal/vm/keeper`, `agent.TestAVMOutlivesItsKeeperAndAgentAtEveryPhase`, `ipc.TestAStoreIsNotBelievedOnceAnotherUserHasFilledIt` and `disk/unfinished_test.go`.
In `test`: `TestALinuxGuestOutlivesItsKeepers`, and the keepers' deaths in `lostwrites_test.go`.

Since [bug 517](bug-517-returned-reads.md), the next keeper ends no guest for its disk's sake.
