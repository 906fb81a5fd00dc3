# Bug 544: agents ignore `--ignore-spread` and `--spread=false`

Fixed. An independent review of maintenance found it.

**How it showed.** The dry run passed, and the destination refused every attempt, so a dying host was not emptied.

**Cause.** A destination checks spread itself. It knew nothing of a drain's override, and went by the policy that each resident VM had at its launch.

**Fix.** The grant and the offer carry the override, and the check reads each resident's present policy. We kept the check, which guards against a plan that is out of date.

**Cost.** The destination takes the source's word for the override. The permit still names the destination, which the controller chose. Both agents must be upgraded.

**Test.** `TestAHostIsEmptiedOntoItsSpreadGroupIfTheOperatorAllowsThat`.
