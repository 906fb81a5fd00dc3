# Bug 890: last week's id passes for a new preparation or return

**Fixed.** An independent review of maintenance saw it once.

**How it showed.** `drain --prepare` and `undrain --return` with an old `--id` exited 0, and did nothing.

**Cause.** A repeat was answered with the old outcome. Only a return to a rack that was still held failed.

**Fix.** Such a repeat exits 1 if the prepared maintenance is over, or if the place has been drained since the return.

**Cost.** None.

**Test.** `TestAnIDFromAnEarlierMaintenanceDoesNotPassForANewJob`, which failed without the fix.

**A preparation's old id** still passed while its place had some other maintenance. A maintenance now lists its preparations (`TestAnOldPreparationsIDDoesNotPassDuringAnotherMaintenance`).
Their dates could not tell them apart, because a schedule may be older than a preparation that came and went. An id is free again once its job has left the history, and then orders new work.
