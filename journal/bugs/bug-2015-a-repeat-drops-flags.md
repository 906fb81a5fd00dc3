# Bug 2015: a repeated rollout ignores changed flags

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** An interrupted rollout was repeated with one more `--control-plane`, and closed both racks at once. With a shorter `--deadline`, commands started after it. Both exited 0.

**Cause.** `Repeats` listed the fields to compare. It lacked `control_plane`, `deadline`, `return_within`, `max_failures` and `at`.

**Fix.** `Changes` goes through every field of the message, and the refusal names those that differ. The code lists only other ways of saying the same: a default that the controller has filled in, or fewer control machines.
`--at 8h` gives another time at each repeat, so the order keeps the text too. Comparing the two times within a margin was rejected, since a wait for a leader can be longer than a real change.

**Cost.** A rollout that an earlier release began with a relative `--at` must be followed with `ferry attach --run`. A repeat that leaves out `--deadline`, `--return-within` or `--max-failures` still means the first order's.

**Tests.** `TestARepeatThatChangesAFlagIsRefused`, which failed without the fix, and `TestARepeatIsComparedInEveryField`, which will try any new field.
