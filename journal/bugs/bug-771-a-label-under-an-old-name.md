# Bug 771: a renamed domain boots an old disk

Fixed. An independent review of local disks found it. It is what the fix of [bug 509](bug-509-an-old-label.md) had left.

Ferry moved a domain from A to B. There it was renamed, and later it was taken back by hand and adopted. The next `ferry vm start` booted B's old disk.

A domain's label goes by its UUID, but `startUnderLabel` and `tendLabels` looked for it by the name in its note. So A's label stayed `spare`, and led the boot to B. Both now go by the ID of the disks.

It costs one more read of the ledger for each boot on a host that has any label.

`TestADomainsLabelFollowsItThroughARename` failed without the fix. It and the review's case have each passed once.
