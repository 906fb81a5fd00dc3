# Bug 995: a replaced base is taken for a replaced CD

Fixed. An independent review of the fixes of [1004](bug-1004-a-touched-cd-stops-an-evacuation.md) and [1005](bug-1005-a-transient-domains-replaced-image.md) found it. Those fixes caused it, and no release had it.

They let a domain boot although one of its read-only images had changed, and a base is read-only too.

| What the review saw | The fix |
| --- | --- |
| A shared base was replaced under a running domain. The agent saved the new file's identity, and an evacuation booted the overlay on it. | Only a medium, which the definition names as a disk of its own, has the agent save again. |
| A stopped transient domain started on a replaced local base. | Its own host checks each base that is still there. |
| An optional disk's absent base was left out, and the domain was evacuated without that disk. | Only an absent medium is left out. |
| A refusal about a CD advised `--new-disk`, which also passed over an unsaved snapshot. | The host gives that advice only if nothing but such files stands in the way. |

`TestATransientDomainDoesNotStartOnAnotherBase` and `TestABaseIsNoMedium` cover the first two. Only the review's scripts have shown the others. A refused start on a domain's own host is now checked twice.

The review also found that one stalled share of CDs stopped the checks of all a host's image logs. The check now passes over such a share (`TestAMediumOnAStalledShareIsNotTouched`).

Any later save, such as the hourly one, still took whatever base was at the path. [The record of images](../one-rule-for-boots.md) goes by QEMU's descriptors, which ends that (`TestNoEvacuationBootsAnOverlayOnAnotherBase`).
