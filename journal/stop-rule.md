# When to pause, and when to throttle

**Decision.** Ferry decides when to pause a VM from how long its latest pre-copy passes took, not from the number of dirty
bytes. It throttles a VM only when pre-copy would not otherwise converge.

## The problem

QEMU pauses a VM when the dirty bytes, divided by the last measured rate, fit its downtime limit. That leaves out the scan,
the queues, the destination and the scheduler, which here are most of a pause. And it pauses at the first moment that fits,
when a few more passes would make the pause five times shorter.

## The rule

A *hot pass*, which is any pass after the first, is a rehearsal of the pause. It uses the same scan, sockets and queues, with
at least as many pages. So the rule looks only at how long passes take. Pre-copy continues while the passes get shorter.
Ferry pauses the VM after a pass of 0.7 ms, or once two passes in a row have failed to beat the best by a tenth, provided
that the latest is near the best. If the best is over 3 ms, Ferry waits for eight such passes, since
[such a floor](bottlenecks.md#6-four-channels-took-turns-at-one-lock) was mostly a spell of bad luck. A slow pass leaves more
pages dirty, so "no longer shrinking" alone would pause at the worst moment. The keeper's watchdog enforces the limit.

**Waiting for each pass to be acknowledged was wrong.** It made the rehearsal exact, but left the link idle for a millisecond or
two between passes, and a VM at 900 MB/s turns that into a floor that no pass gets under. One pass is now left in
flight. The table shows one run each of `sixteen-writers`, on 24 cores of a shared machine.

| | last pages, p50 / worst | silence, p50 / worst | times the wire bound |
| --- | --- | --- | --- |
| every pass lands first | 4.1 / 6.1 ms | 7.0 / 12.8 ms | 2.32 |
| one in flight (fecc769) | 1.8 / 3.6 ms | 5.7 / 8.3 ms | 2.29 |

That change also removed the separate priority class for the last pages, since a connection's DSCP mark cannot change while
its packets are queued. The last pages now go with the hot pages, ahead of bulk and behind tenants, exactly as rehearsed.

## The throttle

The throttle stalls a VM for about a millisecond at a time. The agent orders the stalls on a lease of 100 ms, and the keeper
carries them out. Ferry throttles only if the forecast says that nothing else converges, or passes have not shrunk for 1.5 s,
which outlasts a burst.

A VM that catches up between stalls loses far less than the share for which it is stalled. So the *governor*, which sets the
strength of the throttle, steers by the rate at which the VM dirties clean pages, read from its page faults every 10 ms. The
guess was that while this is above the policy's floor, more stalling is safe. That holds only for an *even* writer, which
spreads its writes uniformly. A skewed writer dirties nearly as many pages with far fewer writes, as `big-vm` showed when it
was throttled. On a thin link such a VM was stalled for 0.66 of the time and lost 0.32 of its writes, where 0.3 was allowed.
So 3323988 stalled a VM past its policy only if its profile looked even. `big-vm` still lost 0.26 and 0.34 in two rounds of
five, and exactly its share in the others. A Zipf writer of 16 GiB dirties about 3.5 times as much in 64 ms as in 16, the
test asked for 3.7, and the sample holds about 40 pages: in a model of the sampling, 19% of its profiles passed for even. No
threshold separates the two kinds. And the rate that counted as natural had been read while the VM was stalled, so the two
slowdowns multiplied: 0.18 twice over is 0.33.

The simple cure was never to stall past the policy's share (a7a622f). But a Linux guest that wrote 170 MB/s on a 1 Gb/s link
then made up for every stall, and its move was aborted eight times, although it had earlier moved in 4 s. So only a QEMU
guest is stalled for longer, and only while its passes fill the path. A stand-in never makes up for a stall, and is never
stalled past its share.

The first version started with no throttle and adjusted from there, and the guess was that this would be gentlest. It was
slow: a VM whose pages are mostly dirty dirties few, so the throttle came late, and `patient-0` of `faster-than-the-link`
took 3.2 s against a forecast of 2.1 s. A move admitted on that forecast would be aborted at its deadline. The governor now
starts from the slowdown that the forecast assumed.

## The profile

To forecast a move, Ferry profiles the VM. A sixteenth of the memory is write-protected once and watched for 256 ms, which
gives five points of the working-set curve. A pass of a large VM takes a hundred times as long, so the curve is extended: as
a power law, on the scale on which an even writer is a straight line. A burst that does not fall in those 256 ms is not seen,
and is left to the rule above.

## Since then

Stand-ins and QEMU guests now take the same path through the governor, and the test for an even writer has gone. See [one throttle for every VM](one-throttle.md).
