# Bug 74: a VM whose paused copy has died is still shown as in doubt

**State:** open.

## How it showed

In a round of the audit, a move's destination lost power at the commit, and the hypervisor of the source's paused copy was then killed. No copy
was left. With both hosts up again, `ferry vm list` went on saying `in-doubt` and not `lost` (P16), and jobs said that "the copy on r1h1 is
paused and whole". `ferry recover` then gave the VM a new sequence, and exited with code 3, "s0 is no longer on r0h0" (P37).
`ferry recover --boot` does bring the VM back.

## The cause

It has not been traced. The source seems to report its copy as in doubt without asking again whether that copy's hypervisor lives.

## The fix left to try

None has been tried. Have the source drop a released copy whose hypervisor has died, so that the VM is `lost` once the destination has answered
too. Have `recover` check that the copy can run before it writes the record.

## The test

`TestStories/moves-both-die`, in `test/audit`, is expected to fail.
