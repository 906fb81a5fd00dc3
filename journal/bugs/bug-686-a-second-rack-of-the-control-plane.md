# Bug 686: a rollout without a command calls a rack of the control plane safe while another is off

**Fixed.** An independent review of the fixes to rollouts and commands found it. An operator had drained the other rack meanwhile.

**Cause.** The rule of bug 525 was applied when a drain began and when a command was claimed, but not when a rack became safe.

**Fix.** It is applied then too. An operator's own `drain` and `host check` still answer only for tenants' VMs, since only a rollout's order says where the control plane is.

**Cost.** None.

**Test.** `TestNoRackOfTheControlPlaneBecomesSafeWhileAnotherIsOut`.
