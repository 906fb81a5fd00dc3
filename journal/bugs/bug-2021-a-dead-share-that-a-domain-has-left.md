# Bug 2021: a dead share that a domain has left hangs its start

**Found by** an independent review of the design.

**How it showed.** A stopped domain's disk was defined anew on healthy storage while its old share stalled. `virsh start` and `ferry vm start --new-disk` hung, and so did `virsh list`.

**Cause.** The rule for boots asked whether the old path still existed, in libvirt's hook, with no limit.

**Fix.** Every look at a path that only the record names now goes through `oldFiles`, which first asks whether its share answers. A path that stalls has not moved, is not empty, and is like no other image.
A limit on every look was rejected: slow storage under the domain's own disks would then be saved as a refusal, and hold up an evacuation.

**Cost.** Such a start waits 2 s for the share. An image that was moved off the share with `mv` needs `--new-disk` while the share stalls.

**Test.** `TestABootLooksAtNoOldImageOnAShareThatHasStalled`.
