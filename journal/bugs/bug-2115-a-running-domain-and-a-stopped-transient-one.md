# Bug 2115: a running domain leaves with a stopped transient domain's disk

**Found by** an independent ranking of the known bugs. It is what the fix of bug 961 had left.

**How it showed.** A live move took away a local disk that a stopped transient domain also named.

**Cause.** The check before a live move asked only libvirt, which forgets a transient domain as it ends. The check before a cold move also read the definitions that the host keeps, but took a failed question to libvirt for a running domain.

**Fix.** Both get those definitions from `EndedTransients`, which returns any error.

**Cost.** A domain with local disks reads one small file for each transient domain of its host, as its move is checked.

**Test.** `TestARunningDomainStaysWithADiskThatAStoppedTransientOneNames`.
