# Bug 14: a keeper's death kills its VM

**State:** fixed in part. A keeper that gets SIGKILL, or crashes, still takes its guest with it.

**How it showed.** By reading. Any `kill` of a keeper ended its VM. Nothing steered the OOM killer, so a copy that was being staged could cost another tenant its running VM. And any error of a release or a
resume had the source destroy its own copy, even if the keeper was alive.

**The cause.** The hypervisor is the keeper's child, and is set to die with it, because nothing else could then hold its gate.

**What is fixed.**

- A keeper ignores SIGHUP, SIGINT, SIGQUIT, SIGTERM and SIGABRT.
- It sets its own `oom_score_adj` to -1000, and a staged hypervisor's to 1000 until the resume. The memory of a staged copy that has died is freed, and not kept as a spare.
  The -1000 needs CAP_SYS_RESOURCE, and has not been tested with it.
- A source whose release fails calls the pause off. One whose resume fails asks again, for as long as the copy exists. An agent does not forget a copy that it has failed to destroy.

Keepers of 0.1.0 get neither shield until their VMs move.

**What is left to try.** Neither has been attempted.

1. Let the guest outlive its keeper, as a domain does. That needs the gate and the label in a file, a monitor that can be dialled again, no `Pdeathsig` once the copy runs, and a way to serve the disk again.
2. Refuse to stage a copy into memory that the host lacks. Ferry goes only by the memory that the host offers. `MemAvailable` alone would refuse large VMs that have touched little, so the offer must say how much is in use.

**What it cost.** A keeper can be ended only by SIGKILL. The memory of a staged copy that dies is sent again.

**Tests.** `TestNoStraySignalEndsAKeeper` and `TestTheOOMKillerTakesAStagedQEMUFirstAndNoKeeper` in `internal/vm/keeper`. `TestAGuestOutlivesItsKeeper` is expected to fail.
