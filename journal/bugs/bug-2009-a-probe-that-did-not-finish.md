# Bug 2009: a short freeze lets `--fenced` pass for a live host

**State:** fixed.

**Found by.** An independent review that checked a record of clients' requests.

**How it showed.** A host was cut off from the control plane only. The leader stood still for 1.3 s near the end of the probes, `ferry host evacuate --fenced` exited 0, and the VM ran twice.

**Cause.** `FindLiveKernel` dropped each prober's error, so a call that timed out counted as "no kernel answers". Reading found three more ways to the same silence:

- A prober that stood still woke to an expired deadline, and never looked at the refusal that its kernel had received.
- A stall makes the leader's polls time out, so sound hosts seem silent, and none of them is picked to probe.
- A new leader has polled nobody, and so had no probers.

**Fix.** Every rack that lends a prober must finish a probe. A failed one is repeated, from another host if the rack has one, and three rounds end in a refusal. A prober that has failed, or has only just fallen silent, is first asked again with patience, and is passed over only if it stays silent.
`liveness` now uses plain non-blocking sockets: it makes every try however late, and reads the outcomes after its last wait. Unattended fencing cuts power through `FenceHosts`, and so has the same proof.

Counting the window in short sleeps would also outlast a freeze. It was dropped because on a busy machine the sleeps add up to more than the caller's timeout.

**Cost.** A fence waits up to 10 s longer if a prober has just died too. If the only other host of the rack answers and cannot probe, a fence needs the status `off`, or that host's repair. See [bug 2193](bug-2193-a-bystander-blocks-every-fence.md). Agents of 0.3.0 can still miss an answer if they themselves are frozen.

**Test.** `TestAProbeThatDoesNotFinishProvesNothing`, and `TestAProberThatStandsStillMissesNoKernel`, which failed in two runs of three without the fix.
