# Bug 2011: `host fence` cuts a host that has come back and received a VM

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** A drain's destination lost its link, and was fenced through a slow BMC. The link returned, the drain moved a VM there, and the power went. Both commands exited 0.

**Cause.** The host was checked once, and left open. The lock on its place kept only other commands away, and died with the leader, although a fence agent does not.

**Fix.** The host gets a cordon in the ledger, so the store itself refuses arrivals. The command then waits for the moves that are already open, and probes again. While the fence agent runs, a host that answers with guests stops it. The cordon goes with the write that declares the host down. After a failure or a change of leader it stays for two minutes. `host check` does not count it, since it ends by itself.

Declaring the host down first would have been shorter. But the store does not enforce that mark, a drain gives up on such a host's VMs, and `host check` calls it safe. Closing before any check was dropped too: a refused command would have disturbed drains, and an open, empty host would have passed for safe.

**Cost.** The fence of a silent host takes 2 s longer, and up to 45 s if a move to it is open. A host that returns after its BMC has taken the order still loses the VMs that it had before.

**Test.** `TestAHostIsClosedWhileItsPowerMayGo`.
