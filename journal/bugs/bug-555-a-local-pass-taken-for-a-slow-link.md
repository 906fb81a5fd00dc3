# Bug 555: a large domain's move is aborted as too slow, on an idle link

**State:** fixed.

**How it showed.** An independent review of the connector to libvirt moved a nearly empty domain of 48 GiB. After 3 s the attempt ended with "the move needs at least 7m55s more".
On a busy core, small domains' attempts ended with "the move's path has stopped carrying its pages". That may be why `TestMovesOfADomainLoseNoRequest` once failed in the gate, but that is not proved.

**Cause.** QEMU's first pass is local, and Ferry sends nothing for zeros or for pages that it has sent already. The source and the controller both took a first pass always to have pages to send.

| Option | Result |
| --- | --- |
| Report another stage during QEMU's first pass | Considered. Most of a full domain's memory is sent in that pass, so a slow link would go unnoticed. |
| Excuse all time in which nothing waits for the link | Considered. A frozen QEMU would then hold its attempt until the deadline. |
| **Excuse a measurement if pages were read in it, and none is waiting for the link** | Chosen (`move/pages/activity.go`). |

The source tells the controller too, which still lends the unused share to other moves, but does not count it as a crawl.

**Cost.** A domain whose source is too short of CPU to finish is stopped by its deadline, and not earlier.

**Tests.** `source.TestAColdPassIsNotGivenUpWhileItFindsNothingToSend`, `pages.TestASenderComparesOnlyWhileItReadsAndNothingWaitsForItsPath` and a case of `attempt.TestSpeed`. The review's script failed before the fix, and passed with it.
