# Bug 493: the judge fails a modelled destination that dies before its commit

Fixed in the lab. [An independent review](../release-review.md) found it. No more than this was recorded of its cause and its fix.

**How it showed.** The judge failed a sound run, in which a modelled destination died between its transfer and its commit. A modelled move has no digest.

**Test.** `TestAModelledDestinationMayDieBetweenItsTransferAndItsCommit`.
