# Bug 2210: a starved domain gets one frame twice

**State:** open. The cause is inferred, and no fix has been tried.

**How it showed.** `TestMovesOfADomainLoseNoRequest` had one of 189,416 requests answered twice, on a machine whose load average was over 200. The guest was up to 2 s behind its requests. None was lost.

**Likely cause.** Without vhost-net, `tap/readlog.go` infers from QEMU's last run of reads whether the stop has swallowed one frame or two. It takes a run of over 256 to have ended at a full ring, which means two.
A starved QEMU can also end such a run at its own limit of 50 reads, and then the guest has had the older frame. The rule prefers a duplicate to a loss.

**Left to try.** Trace QEMU's `ppoll` too, which divides the reads into batches.

**Test.** That test, which shows it too seldom to be marked.
