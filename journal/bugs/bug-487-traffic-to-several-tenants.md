# Bug 487: a scenario cannot send traffic to a group of several tenants

Fixed in the lab. [An independent review](../release-review.md) found it. No more than this was recorded of its cause and its fix.

**How it showed.** Such a scenario failed before its first step.

**Test.** `TestAScenarioWithSeveralTenantsDrainsARackByItsHosts`.
