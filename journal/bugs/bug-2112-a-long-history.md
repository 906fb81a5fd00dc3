# Bug 2112: daily backups push old images out of the history

**Found by** reading the code for [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it would have shown.** A backup that makes an overlay each day filled the history's 256 places in under a year. The oldest image then went, even if it was still there to be booted.

**Fix.** The history has 1,024 places, and first drops images that have been deleted, and then detached ones that have superseded none. An image that can still be booted goes only when 1,024 others can too.
A history with no limit was rejected, because it travels in each move and each saved definition.

**Cost.** A history of over 64 images is compressed, since a stopped domain's description may take only 256 kB. A full one takes under 100 kB, and one look at each image's path when another is added.

**Test.** `TestALongHistoryDropsItsDeletedImagesFirst`.
