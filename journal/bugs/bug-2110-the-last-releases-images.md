# Bug 2110: an upgrade forgets the images that the last release recorded

**Found by** reading the code for [bug 2004](bug-2004-a-detached-disks-old-image.md). An independent check against the last release's messages found the same of a move's offer, as bug 2180.

**How it would have shown.** After an upgrade, a stopped domain with a network disk was refused, and a swap of disks with `virsh` needed `--new-disk`.

**Cause.** The new history ignored the fields `former`, `unswitched` and `every_image`. An image that was recorded without its servers matched no image that had some.

**Fix.** Those fields are read into the history. An image that was recorded without servers matches by its name, and a disk that names no server is recorded as having the default ones. It costs nothing.

**Tests.** `TestTheRecordOfTheLastReleaseStillCounts` and `TestTheOfferOfTheLastReleaseBringsItsImages`.
