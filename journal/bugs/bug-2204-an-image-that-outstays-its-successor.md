# Bug 2204: an old image that outstays its successor is no longer superseded

**Found by** an independent review of the fix of [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it showed.** An old image was attached beside its copy, and stayed after the copy had been detached. The domain's first XML then booted it in the copy's place.

**Cause.** The history cleared the mark of any attached image whose successor was not attached.

**Fix.** Only an image that arrives without its successor loses the mark, as by `--new-disk`.

**Cost.** An old image that has served as a scratch disk needs `--new-disk` once, if it is detached and returns alone.

**Test.** `TestASupersededImageIsNeverForgotten`.
