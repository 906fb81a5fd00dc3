# Bug 59: the throttle exceeds `max_slowdown`

**State:** fixed.

**How it showed.** In the model of package `precopy`, a VM that wrote four times as fast as its profile lost 0.86 of its writes, where 0.7 was allowed.

**The cause.** The governor stalled a VM for more than its share while the VM seemed to write fast enough ([one throttle](../one-throttle.md)). It judged that by an old profile.

**The fix.** That rule is gone. No VM is stalled for more than nine tenths of its `max_slowdown`, so the throttle keeps the promise by construction.

**What it cost.** A guest that outruns its path, and has the spare CPU to make up for its stalls, no longer converges. Its move is aborted, and it stays on its source. In the model, a VM that writes
170 MB/s on a path of 1 Gb/s still moves under the default policy if it can write twice as fast between stalls, and does not if it can write ten times as fast.

**What this does not explain.** Two runs at full size, on an overloaded machine, reported 73 and 109 slowdowns past their policies ([rack maintenance](../rack-maintenance.md)). They have not been repeated with this fix.

**Tests.** `TestAVMThatHasSpedUpIsNotThrottledPastItsPolicy` and `TestGovernorNeverStallsAVMPastItsShareThoughItCatchesUp` in `internal/move/precopy`.

**An independent review** found the replaced tests as strict about the policy as before. `faster-than-the-link` kept its three outcomes, also at a quarter of its rates.
