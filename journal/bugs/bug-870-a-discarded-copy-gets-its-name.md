# Bug 870: a discarded copy of a disk gets its real name

Fixed, if the cause is this one. An independent review of disks and domains saw it once, and the cause is from its logs and from reading.

**How it showed.** A source's libvirtd was killed as the destination was about to start QEMU. The destination kept a stale disk under its real name, and refused the domain from then on.

**Cause.** A keeper answers the order to discard its copy at once, while it may still be receiving the domain. The agent then hid the disks and labelled them `spare`, and the keeper linked their real names afterwards.
Under that label, a real name counts as an operator's link, and stays.

**Fix.** The keeper links the names under its lock, and only if the copy has not been discarded. That costs nothing.

**Test.** `TestADiscardedCopyGivesNoDiskItsRealName` covers the keeper's rule. No test plays the race.

**A lead.** In another such run, a running domain with three local qcow2 disks died after its source's libvirtd was killed. Its QEMU's log was not kept, and about 40 more kills did not repeat it. [Bug 1006](bug-1006-a-late-reply-kills-a-domain.md) may be the cause.

**Without the fix.** An independent review took out the check for a discarded copy, and the test failed: the disk had both names.
