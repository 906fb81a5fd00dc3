# Bug 2206: a snapshot under a former overlay's name frees that overlay's base

**Found by** an independent review of the fix of [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it showed.** A detached overlay was put away, and a backup of another disk used its path. The first XML then booted the detached disk's base.

**Cause.** The history goes by names, so the backup's commit made the other disk the successor of that base.

**Fix.** When another file appears at a detached image's path, the old entry gets a name of its own, and keeps what it has superseded. It costs nothing.

**Test.** `TestAnotherFileAtADetachedImagesPathFreesNoOlderImage`.
