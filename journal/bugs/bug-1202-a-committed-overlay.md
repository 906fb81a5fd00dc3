# Bug 1202: a reboot boots an overlay that has been committed

Fixed. An independent review of the known issues found it.

**How it showed.** An operator saved a domain's XML during a backup, committed the backup's overlay, and defined that XML. `ferry vm reboot` exited with 0, and the guest read its old bytes.

**Cause.** The reboot looked only for a base in its disk's place. An old overlay is none.

**Fix.** [One rule for every boot](../one-rule-for-boots.md), which accepts an overlay only if it is empty.

**Test.** `TestNoBootUsesAnOverlayThatHasBeenCommitted`.
