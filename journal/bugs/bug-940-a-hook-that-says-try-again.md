# Bug 940: a hook's passing failure refuses a job

Fixed. An independent review left it as [a lead](../leads-of-domains-and-tools.md), and one run in a lab showed it.

**How it showed.** A `check` that exited with 75 during the plan refused the whole job.

**Cause.** Only an attempt was ever repeated.

**Fix.** A plan's check is repeated for 5 s. An obstacle that outlasts those is reported, like any other that a plan finds.

**Cost.** Such a plan takes up to 5 s longer.

**Test.** `TestAPlansCheckIsRepeatedOnlyIfItsObstacleMayPass`.
