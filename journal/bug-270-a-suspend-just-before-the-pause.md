# Bug 270: a suspend just before a domain's pause can be undone

**State:** open. It is what the fix of [bug 26](bug-26-states-of-domains.md#the-end-of-the-bug) leaves.

**How it shows.** An operator runs `virsh suspend` after QEMU has leave to pause. The keeper, the agent and libvirtd then die, and the next libvirtd runs the guest. QEMU 7.2 has that leave for all its hot passes.

**Cause.** The next libvirtd takes the stop for the move's own pause. The events that would tell them apart died with the last libvirtd.

**Test.** `TestASuspendJustBeforeThePauseOutlastsTheDeathOfTheKeeperAndLibvirt`.
