# Bug 97: a move that is cancelled as it begins can crash libvirtd

**State:** fixed.

**How it showed.** `TestASourceCannotReadAnotherGuestsMemory` failed once, since the source's libvirtd had died. A cancel had met an attempt 38 ms after its start. The kernel's log placed
the fault in libvirtd's handler of the call that ends a subscription to QEMU's events.

**The cause.** When a connection closes, libvirtd 9.0 frees its lists of subscriptions, whatever calls are still being served. A keeper ended its subscriptions and its connection with one context,
so the library's call to end them raced the hang-up. Every attempt ran that risk, on both hosts. A loop that did only this crashed a lab's libvirtd after 2,160 rounds. Hanging up at random
moments of the call that begins a subscription did so after 398.

**The fix.** A subscription now ends only with its connection, so that call is never made. And a hang-up waits for the answer to a subscription (`vm/libvirt/events.go`).
libvirtd then outlived 14,000 rounds of the first loop, and 30,000 of the second.

**An independent review found** two gaps, and both are closed. A keeper that ended in its first moments, as when a staged copy is given up at once, exited without waiting for the answer to its subscription. It now hangs up first.
And if libvirtd died just after it had answered one, the library never ended that subscription, so the keeper would have kept a dead connection for ever. That was so before the fix too, and a loop against a played libvirtd met it.
A subscription now also ends when a read fails. By reading, the review found no way left to the call that ends a subscription, and no lock that is held during the wait.

**What only libvirt can close.** It may still crash if a keeper is killed in the instant in which it subscribes, or if it takes over 2 s to answer that. Its guests run on.

**The cost.** An attempt that is given up as it subscribes can take 2 s longer to end, if libvirtd is stuck.

**An independent review** saw the last two tests fail without their fixes, and pass 20 times with them on a busy machine.

**Tests.** `TestAHangUpMakesNoCall`, `TestAHangUpWaitsForASubscription`, `TestAKeeperEndsOnlyOnceLibvirtHasAnsweredItsSubscription` and `TestASubscriptionEndsWithADaemonThatDiesAsItAnswers`.
