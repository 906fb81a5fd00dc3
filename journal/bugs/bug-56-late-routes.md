# Bug 56: routes take seconds, because turns outrun the reflectors

**State:** fixed in part.

Independent reviews found five ways in which a route took longer than 500 ms, and testing the fixes showed two more. The old host redirects meanwhile, so no packet is lost by them.

| How it showed | Cause | State |
| --- | --- | --- |
| A burst of 13 moves at a pace of 5 a second, with no fault. | A reflector that is asked as a sweep begins says up to 200 times too much. | Fixed. Turns go by the lowest pace of the last second, and of the last eight readings. |
| Routes took 6.8 s while one reflector was cut off from most racks. | The controller took the quicker reflector's pace, and did not wait for the busy one's answer. | Fixed. It awaits all answers, keeps the last of a reflector that misses one, and passes over the slowest only if no other has fewer peers. |
| With no controller, seven VMs resumed within 0.32 s. | Moves that were staged were all promised the same instant. | Fixed. They are counted too. |
| Routes took up to 610 ms while a rack's way *to* the reflectors had a queue of 600 ms. | TCP holds each write until the last is acknowledged: by Nagle's algorithm, and after a timeout by its window too. With a still longer queue, no new session could open within 250 ms. | Fixed. Routes that a session has held for 100 to 200 ms are also sent in sealed datagrams, which need no answer. A knock spares a session that has missed nothing. One attempt to connect lasts 3 s, and timeouts allow for the round trip. The worst route took 118 ms behind that queue, and 153 ms behind one of 2 s. With the datagrams taken out, its test fails. |
| On a very thin link, routes waited behind each other. | A turn was given at least every 2 s, however low the pace, and at once while the pace was not known. Turns were spaced, but a pause can come long after its turn. A route also waited behind a probe. | Fixed. Below 3 moves a second, a turn waits until the last VM has resumed and its route has had its time. An unknown pace is awaited for 2 s. Peers skip a probe that a route is waiting behind. That still left worst routes of 590 to 855 ms, for two reasons. A shaper lets one sweep through at once, which made the link seem fast; a reflector now keeps to a very low pace that a lasting queue has proved, and lets it double in 20 s. And the first route waited behind the probe, so the first turn now waits as if that were a route. In four runs of `very-thin-link` the worst route then took 197 to 288 ms. |
| `TestRoutesKeepThePromiseWhileAReflectorHasFewEndpoints` failed in CI, with six routes of up to 751 ms, and then in one run of 12 on 32 cores. | A probe read the pace as 2.4 to 19 where it is 5.6, and one reading stands for a second. A worker that was held up after a write put it in the window behind later ones. Its acknowledgement then vouched for writes that were still queued. | Fixed. Writes take their place by when they began. The next 120 probes read 5.4 to 5.8. |
| With a queue of 250 ms on *every* rack's way back, routes to 200 endpoints took up to 3.2 s. | The reflector's window opens on acknowledgements, and cannot tell a queue on the way back from one on its own link. | Fixed. The window [subtracts the base round trip](../base-round-trip.md). |

A reflector sends a peer at most 16 KiB of those datagrams every 100 ms. An independent review found that it passed over the rest, which then waited for TCP. The rest now goes next (`TestWhatIsTooMuchForOneBypassGoesInTheNext`).

Those datagrams, and the controller's routes (bug 54), can overtake a session. An independent review found that a deleted VM's late route then took its successor's IP address, and its tombstone left nobody answering for that.
The forwarder now gives the address back (`TestALateRouteOfADeletedVMDoesNotTakeItsSuccessorsAddresses`). That costs one more lookup for each new address, and one more reading of the routes as an agent starts.

**A slow way from the new host** is fixed. An independent review found no proof that it could not be, and suggested that the source tell the reflectors too. A source now does that once, when it hears that the VM has resumed.
A reflector takes its word only for the route that ends the open move, from the host that a firm record names. It parks no such claim. By then the destination advertises the same route, so no new route can come of this.
In the audit's story `routes-slow-way`, routes took 33 to 40 ms behind a delay of 800 ms. In `TestARouteDoesNotWaitForItsHostsWayToTheReflectors` a route took 3 s before the fix.
It costs one more update to each reflector for each move. A reflector of 8d6a4501 ignores that update. A lying source can now point its own VM's route at the move's destination too soon, as a lying destination always could.
A route is still late if the ways from *both* hosts are slow.

**Still open.** A route cannot arrive before the reflectors' links have carried about 218 bytes to each endpoint, which for 4,000 endpoints needs 14 Mb/s. The same review suggested that hosts pass on a route that a permit proves.
A permit proves only that a move was allowed, and not that it committed, so any host that has read one could divert that VM's traffic. Reflectors would have to sign routes, and hosts would need a tree
that mends itself within 500 ms. That has not been attempted.

That review also found that, with no controller, turns on a very thin link could coincide. Each was promised relative to its own grant, and those are sent up to a second apart. Below 3 moves a second, each promise now
keeps its distance from the others (`TestPromisedTurnsAreApartOnAVeryThinLink`).

An independent review drained a rack with one reflector frozen, cut off or crashed, with both frozen, and with both killed every 3 s. Every drain finished.

**Cost.** A drain speeds up a second later after a slow moment. While a reflector is frozen, each reading of the pace takes 500 ms, and so may the first turn. With no
controller, a move also waits for the turns of the staged moves before it. The reflector's answer has a new field.
On a very thin link a drain is slower by one pause for each VM, and goes no faster than its routes. Its first turn comes up to 2 s later, and it stays slow for up to half a minute after the link has recovered. If every reflector is frozen or cut off, a drain's first turn comes 2 s later. A knock has two more bytes, and
endpoints of release 0.1 ignore those and the datagrams.

**Tests.** In `reflector`: `TestAWriteThatIsNotedLateVouchesForNoLaterOnes`, `TestAPaceThatIsReadAsASweepBeginsLetsNoBurstOfMovesGo`, `TestAReflectorWithFewEndpointsDoesNotSetThePace`, `TestRoutesKeepThePromiseOnAThinLink` and
`TestRoutesKeepThePromiseWhileAReflectorHasFewEndpoints`. In `turns`: `TestMovesThatWereStagedTakeTheirTurnsAtThePaceWithoutAController`.
For the way back: `TestRoutesDoNotWaitForASlowWayBack`, `TestASessionOpensOverASlowWayBack`, `session.TestOnlyTheSessionsPeerCanBypassIt` and `session.TestAKnockSparesASessionThatHasMissedNothing`.
For a very thin link: `TestMovesAreNoCloserThanAVeryLowPaceAllows`, `TestAtAVeryLowPaceAHandoverWaitsForTheLastRoute`, `TestTurnsWaitOnlyAWhileForAPaceThatIsNotKnown`,
`TestAVeryLowPaceDoesNotOutlastItsReflectors`, `TestARouteDoesNotWaitForTheRestOfAProbe`, `TestASweepThatFitsInAShapersBurstLetsNoRouteWait` and `TestTheFirstRouteOnAVeryThinLinkDoesNotWaitBehindTheProbe`. To time them, play [very-thin-link](../../scenarios/very-thin-link.yaml) and
[thin-reflectors-killed](../../scenarios/thin-reflectors-killed.yaml). In `reflector`, `TestARouteDoesNotWaitForAReflectorsThinLink` and `TestARouteDoesNotWaitForBothHostsWaysToTheReflectors` are expected to fail.
`TestASourceAdvertisesTheNewRouteOnlyOnceItsVMHasResumed` and `TestWhichRoutesTheLedgerBearsOut` cover the source's word.
The tests on real sockets take off the time for which the machine stopped their process, if that was over 100 ms.

An independent review found that the wait for the first turn began again with each answer that followed a missed one. If every other answer was late, a drain on a very thin link got one turn and no more.
A miss no longer counts (`turns.TestTurnsGoOnWhileAVeryLowPaceIsHeardOnlyNowAndThen`). It also checked that 200 goroutines which spin in the test's own process are not taken for a stall of the machine.
