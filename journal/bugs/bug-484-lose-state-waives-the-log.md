# Bug 484: `--lose-state` waives the log of images

Fixed. [An independent review](../release-review.md) found it in the first fix of [bug 321](bug-321-an-unseen-snapshot.md), and tried it again afterwards.

**How it showed.** A refusal named the loss of a TPM, and the operator gave `--lose-state`. The domain could then boot an older image.

**Cause.** That flag also waived a log that showed a switch of images.

**Fix.** Only `--new-disk` waives the log.

**Test.** A step of `TestNoDomainIsEvacuatedFromUnderASnapshot`.
