# Bug 75: after the store has restarted, `ferry recover` needs `--fenced` although the destination has rebooted

**State:** fixed.

**How it showed.** A VM was in doubt when the whole store restarted. Its destination then came back from a power cut, and every host answered. `ferry recover` still
refused: "the store was restored during its move ... pass --fenced". P15 says that a reboot of the destination is enough. Two audits saw it.

**The cause.** A source whose move began in an earlier incarnation of the store cannot tell whether the VM ran on the destination and moved on. It took only `--fenced` as proof, and so did `--boot`.

**The fix.** The controller can tell (`checkHasNotMovedOn`). It vouches to the source once the destination answers, every host has reported in the new incarnation or is fenced, none but the source
has a copy, and the record is unchanged. Otherwise it names the host that it waits for. The source still asks the VM's disk.

An independent review looked for a copy that a stale report or a staged move could hide, and found none.

**The cost.** None. The agents' protocol is unchanged.

**The tests:** `TestStories/store-restart-in-doubt` in `test/audit`, and `TestAVMInDoubtIsRecoveredAfterARestartOnceEveryHostHasReported`.
