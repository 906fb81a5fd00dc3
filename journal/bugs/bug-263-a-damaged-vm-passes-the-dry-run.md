# Bug 263: a damaged VM passes the dry run

Fixed. An agent refuses to move a copy in which a write was missed, but the controller did not know of that refusal.

## The problem

An independent review marked a VM as damaged. `ferry move --dry-run` exited 0, and the real job then made 21 attempts in 28 s, each with a notice to the tenant.

## The fix

The mark in the host's report is now a blocker, so a dry run and an order are refused, with the cure. A job that was admitted before the mark ends the VM's task at the first such refusal. That also covers agents of 85a756e2, which do not report the mark.
