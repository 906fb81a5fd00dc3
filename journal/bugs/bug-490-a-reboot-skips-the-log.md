# Bug 490: a transient domain's reboot uses an older image

Fixed. [An independent review](../release-review.md) found it in the first fix of [bug 321](bug-321-an-unseen-snapshot.md), and tried it again afterwards.

**How it showed.** A transient domain finished a block copy in the last second of its shutdown, and booted the older image.

**Cause.** Reboots skipped the check of the log of images.

**Fix.** A reboot checks the log too.

**What is left.** By reading, the gap remains for a transient domain that can have no log. It boots from the definition that the reboot has just saved.

**Test.** `TestARebootTakesNoTransientDomainBackToAnOlderImage`.
