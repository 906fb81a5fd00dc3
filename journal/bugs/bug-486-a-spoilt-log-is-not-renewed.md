# Bug 486: a spoilt log of images is not renewed

Fixed. [An independent review](../release-review.md) found it in the first fix of [bug 321](bug-321-an-unseen-snapshot.md), and tried it again afterwards.

**How it showed.** An evacuation refused a domain whose QEMU had opened an image through `qemu-monitor-command`.

**Cause.** That, or a deleted log, left the domain without proof for an hour.

**Fix.** The agent reads each log every 5 s.

**Test.** `TestADomainIsEvacuatedStraightAfterItsMove`.
