# Bug 1211: the words of `--reason` steer a rollout

**Fixed.** An independent review of the design found it.

**How it showed.** A rollout whose reason contained "taken over from a rollout" drained its racks, ran no command, and left them closed. A drain with the reason "rollout of kernel 6.12" was listed as taken over.

**Cause.** Three facts about a hold were kept inside its reason. An older agent drops a new field when it registers, and the store would then have refused its record.

**Fix.** Orders, maintenances and holds have fields for them (`fleet.RolloutMarks`). The store lets a host drop those fields and change nothing else, and the leader writes them again from the maintenance.
A maintenance's record has a format, and only a record of the old format is searched for marks. Refusing such reasons was considered, but a user's text should stay text.

**Tests.** `TestNoReasonPassesForAMark`, `TestTheMarksInAnOldRecordsReasonAreMigrated` and `TestAHostMayDropAHoldsMarksAndChangeNothingElseOfIt`.
