# Bug 560: `--if-stuck restart` gives up a VM that turns hot

**Fixed.** An independent review of maintenances found it. After two failed moves the drain ended `partial`, with time left.

**Cause.** The rule for a VM that is too hot for every path read a flag that nothing set. And a third failed move, which the other rule waits for, seldom fits into the window.

**Fix.** Each placement notes since when the VM has been too hot. A VM with a move that has failed to converge is also restarted once no time is left for another move, if a restart still fits. Neither rule applies while an operator has paused the job or lowered its cap.

**Cost.** None.

**Test.** `TestADrainRestartsAVMThatTurnsOutTooHot`, for the flag. Only the review's own case has shown the second rule.
