# Bug 2142: a repeated drain or move ignores `--reason` and `--now`

**Fixed.** It was found by reading, in the search for other cases of [bug 2015](bug-2015-a-repeat-drops-flags.md).

**How it showed.** A repeat with the same `--id` and another `--reason` exited 0, and the hosts' holds kept the old reason.

**Cause.** Jobs had a list of their own of the fields to compare.

**Fix.** `Order.Changes` goes through every field. To leave a flag out is still no change.

**Cost.** A script that puts the time into `--reason` can no longer repeat its id.

**Tests.** `TestARepeatThatChangesAFlagIsRefused` and `TestARepeatIsComparedInEveryField`.
