# Bug 483: a reinstalled host boots an older image

Fixed. [An independent review](../release-review.md) found it in the first fix of [bug 321](bug-321-an-unseen-snapshot.md), and tried it again afterwards.

**How it showed.** A host died just after a snapshot, and came back reinstalled. A plain `ferry vm start` booted the base image there.

**Cause.** The log of images was read only for a host that was gone.

**Fix.** It is read whenever the definition comes from the ledger, on the domain's own host too.

**Test.** A step of `TestNoDomainIsEvacuatedFromUnderASnapshot`.
