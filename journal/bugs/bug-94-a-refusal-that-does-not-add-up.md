# Bug 94: a refusal's numbers are within the policy

**State:** fixed.

**How it showed.** In the audit's story `tools-trial`, a move was refused because its VM "would be silent for about 3.6s, and its max_silence is 10s". Those are not the numbers that refused it (P12).

**The cause.** A move may plan for a pause of only half of `max_silence`, and if its passes stop shrinking it must reckon with a whole pass. The reason always compared the likely silence with the whole policy.

**The fix.** If that silence is within the policy, the reason gives the pause that the move would need, and the half. No verdict has changed, and it cost nothing.

**The test:** the case "a pause within max_silence is refused for its share of that" in `controller/plan/admit_test.go`.

**What is left.** The guest had just booted, and Ferry took that one burst of writes for its rhythm. So `ferry trial` was refused, with exit code 3, in three of its nine runs here, under emulation.
The refusal is safe, and breaks no promise. It was not changed.
