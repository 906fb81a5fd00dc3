# Bug 2111: an old network disk passes under another name of its server

**Found by** reading the code for [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it would have shown.** A domain's disk was copied to another server. An XML that spelt the old server differently, or left out its default port, booted the old image with `virsh`.

**Cause.** An image on an unknown server counted as one that the domain had never had.

**Fix.** Default ports are filled in. An image on an unknown server counts as a superseded one of the same protocol and name, if there is one. An export with no name is too common for that.

**Cost.** A new disk that is named like a superseded one needs `--new-disk`, unless the image that superseded it is attached too.

**Test.** `TestASupersededImageIsNeverForgotten`.
