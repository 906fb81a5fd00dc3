# Bug 1025: the answers about a move that cannot end name no way on

**Fixed.** An independent review of domains found it.

**How it showed.** A domain's copy died on its source while its destination was dead. The domain was listed as `moving` until `ferry host down`, and the commands advised waiting, cancelling or starting it.

**Cause.** Only a plain `ferry recover`, or a guest's `--boot`, looked for that case. The listing itself is right, since the VM may run on the destination.

**Fix.** `ferry recover`, `ferry vm start`, `ferry vm stop` and `ferry vm release` share one explanation, which names the destination and `ferry host down`.

**Cost.** None.

**Test.** `TestTheAnswersAboutAMoveThatCannotEndNameTheWayOn` failed without the fix.
