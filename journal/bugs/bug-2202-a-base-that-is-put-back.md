# Bug 2202: a superseded base boots once it has been copied back to its path

**Found by** an independent review of the fix of [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it showed.** A detached disk's files were copied away and back. The base then booted without its overlay.

**Cause.** Any newer file at a superseded image's path counted as a new disk.

**Fix.** It counts as one only if the later image is gone, or the contents of the two are unrelated.

**Cost.** A new qcow2 image at such a path needs `--new-disk` while the later image exists.

**Test.** `TestASupersededImageIsNeverForgotten`.
