# Bug 482: a scenario cannot reopen a rack that it has drained host by host

Fixed in the lab. [An independent review](../release-review.md) found it. No more than this was recorded of its cause and its fix.

**How it showed.** A scenario drained hosts one by one, and could not then reopen their rack. `ferry undrain` needs the place as it was drained, and still does.

**Test.** `TestAScenarioWithSeveralTenantsDrainsARackByItsHosts`.
