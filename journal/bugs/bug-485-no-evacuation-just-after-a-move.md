# Bug 485: an evacuation refuses a domain that has just moved

Fixed. [An independent review](../release-review.md) found it in the first fix of [bug 321](bug-321-an-unseen-snapshot.md), and tried it again afterwards.

**How it showed.** A destination died just after `ferry move` had returned, and its domain was refused.

**Cause.** Only a definition from the domain's last host counts, and that had yet to be saved.

**Fix.** The leader saves the definition before it reports the move.

**Test.** `TestADomainIsEvacuatedStraightAfterItsMove`.
