# Bug 961: a stopped transient domain's disks count as nobody's

Fixed. An independent review of disks and domains found it. It is what the fixes of bugs 506 and 764 had left.

**How it showed.** A clone moved onto a base that was a stopped transient domain's writable disk, and that domain's next boot changed the clone. A drain also took a template from under its stopped transient clone.

**Cause.** A host asked only libvirt which domains use an image, and libvirt forgets a transient domain as it ends.

**Fix.** A host now always keeps the last definition that it has shown of a transient domain, as it did for the move hook. The search for an image's users reads those too, unless the ledger gives the domain to another host.

**Cost.** One file for each transient domain, and one read of the ledger for each that is stopped, in each search.

**What is left.** A domain that was stopped before its host's upgrade has no such file until it has run again. [Bug 2115](bug-2115-a-running-domain-and-a-stopped-transient-one.md) is the same mistake in a live move.

**Test.** `TestATemplateStaysWithAStoppedTransientClone` failed without the fix.
