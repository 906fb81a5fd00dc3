# Bug 60: one guest that no host can run keeps its rack's drain from beginning

**State:** fixed.

**How it showed.** Among 4,000 hosts, admission offered such a guest to 127 in a minute, so the verdict on its rack would have taken half an hour.

**Cause.** Admission asked one destination, planned the whole rack again, and asked the next, with no limit in time.

**Fix.** A VM that two hosts have refused is offered to all the others at once, and so is refused after four plans. Several such VMs share 4,096 offers
a round. After five rounds, asking also ends with the admission's ten seconds. A VM that is then still unsettled is accepted, and each destination is
asked as its move begins, as it always is.

**Cost.** Such a dry run makes one call to every host, and so does each watch of a schedule that has such a guest.

**Test.** `TestOneGuestThatNoHostCanRunDoesNotUseUpADrainsWindow`.

An independent review read the fix, saw the test fail without it, and found nothing more.
