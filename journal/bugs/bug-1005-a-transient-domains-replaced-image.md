# Bug 1005: a stopped transient domain cannot start once an image is replaced

**Fixed.** An independent review of disks and domains found it.

**How it showed.** A stopped transient domain's disk was compacted or its CD made anew, or its disk had been away at the stop. Not even `--new-disk` started it.

**Cause.** Its own host boots it from the saved definition, and demanded the very same files, as another host must.

**Fix.** A host that has itself noted that very XML boots it from whatever is at its paths, as it would a persistent domain. The image log is still checked first.
A changed file on shared storage needs `--new-disk`, which the refusal now names.

**Cost.** Ferry no longer notices that a stopped transient domain's local disk is an older copy. It never did for a persistent domain.

**Test.** `TestAStoppedTransientDomainStartsFromACompactedImage` failed without the fix.
