# Bug 551: the copy of a stopped VM's disks ignores orders

Fixed. An independent review of the design found it, with no fault.

**How it showed.** The copy ignored `--bandwidth`, `ferry pause`, the removal of a required label, and `ferry vm delete`.

**Cause.** As in [bug 507](bug-507-edits-during-a-stopped-move.md), all its premises were checked once, at the offer.

**Fix.**

- The controller checks the record, the labels and both hosts before the copy, every second, and last before the destination's copy becomes the true one.
- A copy books its rate from its job's cap, and does not begin while the job is paused. A new cap stops it, and it begins again with what is missing.
- A deletion or a release stops the copy first, and keeps another from beginning.

**Cost.** Under a cap, a job runs only as many copies at once as fit in the cap at their full rates, and at least one.

**What is left.** The copy for `--if-stuck restart` is not capped, since its VM is down until the copy ends. That is [bug 889](bug-889-a-restarts-copy.md).

**Test.** `TestTheCopyOfAStoppedVMObeysOrders` failed without the fix, in one run.
