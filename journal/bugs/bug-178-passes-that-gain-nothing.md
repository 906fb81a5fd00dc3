# Bug 178: a move with a generous `max_silence` wastes passes, and misses a deadline that it accepted

**State:** fixed. The stop rule pauses where the forecast does, or sooner if the deadline requires it. A move whose pause could not begin in time is refused.

**How it showed.** An independent review moved a VM of 256 MiB that writes 400 MB/s over a link of 1 Gb/s, with `--max-silence 10s --deadline 15s`. The estimate was 7 s, and the move was aborted.

**Causes.** We expected one, and found five.

1. The forecast pauses after the first pass that gains nothing. The stop rule waited for three to eight such passes, and then throttled the VM before it accepted a pause that already fitted. That patience was tuned on passes of milliseconds, and these took 2 s each.
2. A move asks for its turn only once it is ready, and then always made another pass.
3. No pause may begin in the last `max_silence` before the deadline, and the stop rule did not know the deadline.
4. Admission compared `max_silence` with the whole window, and left out the copy that must come first.
5. The watch on the deadline went on during the last pass. It aborted a pause that had begun in time, as soon as less than `max_silence` was left. This one showed only in the lab, after the other four were fixed and their unit tests passed.

**Fix.**

- If the forecast expects the passes to stop shrinking above 100 ms, the rule pauses by the forecast's own test (`worthAnotherRound`).
- After so long a pass, a turn that comes within a quarter of its time is used without another pass.
- The rule takes any pause that fits once another pass might end too late. The forecast says when that can first be, and admission refuses a window that is shorter than this plus `max_silence`. A schedule is only at risk, as before.
- The watch on the deadline leaves a pause alone. The watchdog and the deadline itself still end it.

Old and new code alternated on three cores of a busy machine.

| `ferry move` with | 85a756e2 | Now |
| --- | --- | --- |
| `--max-silence 10s --deadline 15s` | aborted, three times | moved in 5.3, 5.3 and 5.2 s |
| `--max-silence 30s --deadline 2m`, estimated at 6.7 to 7 s | 14.1, 13.8 and 14.0 s; 1.5 GiB | 7.3, 7.1 and 7.0 s; 780 MiB |
| the same and `--max-slowdown 1` (one run) | 15.9 s, with a pause of 69 ms | 7.7 s, with a pause of 1.6 s |
| `--max-silence 10s --deadline 12s` (one run) | aborted after 12.7 s | refused |

**What it costs.** With `--max-slowdown 1`, the old rule throttled the VM after its wasted passes, and so reached a far shorter pause. The forecast had promised neither, and Ferry throttles only if nothing else keeps the policy. For a shorter pause, give a smaller `--max-silence`.

**Considered, and not tried.**

- To pause after any long pass that gains nothing, whatever the forecast. Another move that takes the link for a moment would then cost a VM a pause of seconds, where it would have converged to milliseconds.
- To have the forecast play the stop rule itself. The two would agree by construction, but on the wasteful behaviour.
- To shrink `max_silence` to the time that is left, in place of the refusal. That changes the rule for windows, which other tests hold.

**Domains.** A relayed domain's rule follows the forecast, and hurries for its deadline. The rule of a domain that QEMU copies was never told the time left, and now is
(`TestADomainThatQEMUCopiesAsksToPauseIfAnotherPassWouldEndTooLate`, which failed before). That was not played with a real QEMU. Such a domain still makes a pass while it waits for its turn, because QEMU's passes cannot be held.

**Tests.** `precopy.TestTheStopRulePausesWhenTheForecastSays`, `precopy.TestAVMThatShouldConvergeIsNotPausedForOneSlowPass`, `job.TestAMoveIsRefusedIfItsPauseCouldNotBeginInTime` and `agent.TestAPauseThatHasBegunInTimeIsNotGivenUpForTheDeadline`.
