# Bug 2203: a detached disk's last image is refused once it is renamed

**Found by** an independent review of the fix of [bug 2004](bug-2004-a-detached-disks-old-image.md), which had caused it.

**How it showed.** A detached overlay was renamed or compacted. The boot was refused, with the advice to name a file that was gone.

**Cause.** On storage that tells no birth times, the file was unknown, so the rule saw an unknown overlay on a superseded base.

**Fix.** Such an overlay passes if the detached one has left its path, and it has data or the same inode. Keeping sizes and times would not cover a compaction. It costs nothing.

**Test.** `TestADetachedOverlayMayBeRenamed`.
