# Bug 699: a paused drain gives up long before its deadline

**Fixed.** Twenty runs of another test under load showed it in six, and an independent review saw it once. The drain was paused under a low cap, and ended `partial` before the operator had lifted that.

**Cause.** A task is given up once its forecast passes the deadline, and the forecast went by the cap.

**Fix.** A paused job gives a task up only when the deadline has come.

**Cost.** None.

**Test.** `TestADrainRestartsNoVMWhosePolicyHasComeToForbidThat`, which shows it only at times.
