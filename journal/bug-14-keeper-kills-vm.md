# Bug 14: a keeper's death kills its VM

**State:** fixed in part. A guest now outlives its keeper, but not while a move has a hold on it, nor while its agent is down.

**How it showed.** By reading. Any `kill` of a keeper ended its VM. Nothing steered the OOM killer, so a copy that was being staged could cost another tenant its running VM. And any error of a release or a
resume had the source destroy its own copy, even if the keeper was alive.

**The cause.** The hypervisor was set to die with its keeper, because only that process had its monitor, its port, its disk's locks and its gate.

**What is fixed.**

- A keeper ignores SIGHUP, SIGINT, SIGQUIT, SIGTERM and SIGABRT.
- It sets its own `oom_score_adj` to -1000, and a staged hypervisor's to 1000 until the resume. The memory of a staged copy that has died is freed, and not kept as a spare.
  The -1000 needs CAP_SYS_RESOURCE, and has not been tested with it.
- A source whose release fails calls the pause off. One whose resume fails asks again, for as long as the copy exists. An agent does not forget a copy that it has failed to destroy.
- No copy is staged into memory that the host lacks. An offer says how much memory the VM really uses. The destination needs that, and 256 MiB, within `MemAvailable`, less what its other staged copies
  are still to take. It frees its spares first. Such a refusal comes as the move is staged, and a dry run does not show it. A source of 0.1.0 does not say, and is not refused.
  An independent review found that this refused libvirt's domains wrongly. Their reserved huge pages were asked of `MemAvailable`, which has none, and what had arrived of a staged domain was counted twice.
  Both hosts now go by the ordinary memory of the domain's QEMU. That has not been tested on real huge pages.
- A guest that is *at rest* outlives its keeper: its gate is open, it is not throttled or shutting down, no pause is being prepared, and QEMU uses its disk directly.

**How a guest outlives its keeper.** The keeper leaves a *will*: one message with its label and all its descriptors, unread in a socket that the agent holds too (`vm/keeper/will.go`). So no file
is ever closed and no lock lapses. If the keeper dies, the agent starts another on the will, and repeats the request that was under way. Three rules keep that safe.

1. The keeper takes its will back before it begins any request of a move. So a will always speaks of an open gate, and a new keeper never opens one. A staged, paused or released copy has none.
2. The hypervisor holds a pipe, its *lifeline*, and the kernel kills it when the other end is last closed. Only the keeper and the will have that end. So a guest whose keeper and will
   are both gone is dead, and the next agent may say so, as before. A power cut ends it too. The agent does not call a copy gone while there is a will, even if no keeper can be started.
3. Each agent that connects gets a new socket, and the last one's is emptied. So only one agent can start a keeper.

The new keeper asks QEMU for its state, since the old one may have heard an event and not acted on it. It has QEMU repeat the system calls that the old one had taken and not answered.

An independent review killed keepers about 2,000 times: under disk writes, at random steps of a pause, and in a lab's moves with agents frozen. No guest ran twice, lost a write, or ran after it was said to be gone.
It found that no test failed without the first rule, or if a served or throttled guest had a will, or if an agent kept a replaced keeper's. Each now has one.

**What is left, and why the attempt stopped there.**

- *While the keeper serves the disk,* which is from the start of a move until a second after its end, and the first second after a boot. QEMU waits for ever for an NBD request that a dead keeper had read. Hanging up
  instead fails the request, but QEMU must flush a qcow2 image through that same socket before it can change to another. Left to try: give QEMU an address that it can dial again, and a `reconnect-delay`.
- *In a pause, under a throttle, or in a shutdown.* The will would have to follow each step of the gate and of QEMU's migration, inside the pause. Left to try, after the disk.
- *While no agent holds the will,* as during an agent's restart, or before a new agent has reached a stuck keeper. QEMU cannot hold it: a guest that broke out could read it, and take the port and the userfaultfd.
  Left to try: systemd's store of descriptors, or a second small process for each VM.

**What it cost.** A keeper can be ended only by SIGKILL. The memory of a staged copy that dies is sent again. An agent has one more descriptor for each VM, and about ten more for each are in flight, which the kernel counts against
root's limit on open files in any process that lacks CAP_SYS_ADMIN and CAP_SYS_RESOURCE. A keeper reads its will back before a pause, in one system call. A keeper that is replaced loses the console's
earlier output, perhaps one frame, and the knowledge of which signal later ends its hypervisor. Under systemd it gets a scope of its own, beside its hypervisor's; that has not been tested, nor has KVM.
Keepers of 0.1.0 get none of this until their VMs move.

**Tests.** In `internal/vm/keeper`: `TestNoStraySignalEndsAKeeper`, `TestTheOOMKillerTakesAStagedQEMUFirstAndNoKeeper`, and those of `will_test.go`, of which `TestAGuestOutlivesItsKeeperAtAnyTime` is expected to fail.
`localvm.TestNoCopyIsStagedIntoMemoryThatTheHostLacks` and its neighbours, and `agent.TestAMoveOutlastsTheKeeperOfTheCopyThatRuns`. In `test`: `TestALinuxGuestOutlivesItsKeepersWhileItHasAnAgent`, `TestAGuestGoesOnWritingAfterItsKeepersDeath` and `TestAGuestThatWaitsForItsStorageOutlivesItsKeeper`.
