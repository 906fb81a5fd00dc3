# Bug 553: a boot on another host breaks the move hook's contract

**Found by** an independent review of libvirt's connector.

**How it showed.** A `commit` that had been failing succeeded after the domain had booted elsewhere, and the outside record named the old host for good. No `leave` followed the boot of a transient domain.

**Cause.** A boot did not wait for the calls that its source owed, and the `commit` of a boot never asked the ledger. A `leave` was owed only if libvirt still had a definition.

**Fix.** A domain does not boot away from a living host that owes a call for it. A host that has been evacuated asks the ledger when it returns, and calls `undo` instead. A host with a move hook keeps each transient domain's definition, for its `leave`.

**Cost.** A domain's boot asks its host for one more report, and waits up to 10 s for a call that is under way.

**Tests.** `TestNoLateCommitFollowsABootOnAnotherHost` and `TestALeaveFollowsTheBootOfATransientDomainOnAnotherHost`. `TestADomainThatIsShutOffIsCommittedOnceItIsDefined` required a `commit` without the ledger's word, which is the fault. It now gives that word, and has the other case too.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
