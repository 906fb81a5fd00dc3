# Bug 563: a called-off pause is reported as no longer than its watchdog

Fixed in part. An independent review of the core found it: a keeper was frozen for 3 s in a pause, the command said 200 ms, and the event 11 ms.

The source capped the figure, as if the watchdog had always acted. Without the cap, a frozen agent would report a pause that the watchdog had long ended.
So keepers now say whether their guests run again, and for how long they have (`keeper.RunClock`). If the hypervisor has yet to obey, the source keeps asking until it reports the move.
The event gave the last pause, and now gives the longest. A keeper of an earlier release gives no time, so its pause counts until the agent hears from it.

**A domain's pause** still counted from when its keeper heard of it, so a keeper or a libvirtd that was frozen just before made the figure too short. The keeper now passes on the timestamp of QEMU's own event, and the report counts from that.
The watchdog does not: calling off a pause that is already too long would only add another. Every domain's reported pause grows by the event's delay.

**If the frozen libvirtd is then killed,** nobody hears the event. But QEMU's stream falls silent when it stops the guest, so a failed migration whose stream was silent for longer than the watchdog now counts as a pause from then on
(`TestADomainsPauseIsReportedIfLibvirtDiesBeforeItTells`). By reading, a frozen keeper hides nothing from the relay, which sees the last section itself.

**What is left, by reading.** A domain that QEMU copies itself has no relay, and its attempt reports no such pause.

`TestAPauseThatIsCalledOffIsReportedWhole` failed without the fix, for a frozen keeper. `TestAPauseIsNotReportedToLastAsLongAsItsAgentSleeps` guards the other side. Both passed four runs under load. `TestADomainsPauseIsReportedFromWhenQEMUBeganIt` checks a domain's figure.

**Runs.** Its new lab test failed without the fix, and passed three runs with it. Without it, a pause of over 3 s was reported as 69 ms.
