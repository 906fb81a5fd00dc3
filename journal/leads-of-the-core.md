# The leads of a review of the core

An independent review of 8d6a4501 left these suspicions.

| Lead | Result |
| --- | --- |
| A keeper that the supervisor starts ends a disk's tracking. | Reproduced, as [bug 865](bugs/bug-865-tracking-ends-behind-a-move.md). |
| The end of tracking is not sent while a request is overdue. | Reproduced, as [bug 866](bugs/bug-866-tracking-that-never-ends.md). |
| A death inside `DescriptorStore.Put` leaves the store behind. | Reproduced, as [bug 867](bugs/bug-867-a-store-one-update-behind.md). |
| A host that is really out of memory was not tried. | A later review found [bug 690](bugs/bug-690-a-staged-copy-gets-a-vm-killed.md) there. |
| Replacing a QEMU guest's keeper in a pause took 76 ms or more. | Neither shown nor ruled out. It needs a quiet machine. |
