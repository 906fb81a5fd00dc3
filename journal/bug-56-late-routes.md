# Bug 56: routes take seconds, because turns outrun the reflectors

**State:** fixed in part.

Independent reviews found five ways in which a route took longer than 500 ms. The old host redirects meanwhile, so no packet is lost by them.

| How it showed | Cause | State |
| --- | --- | --- |
| A burst of 13 moves at a pace of 5 a second, with no fault. | A reflector that is asked as a sweep begins says up to 200 times too much. | Fixed. Turns go by the lowest pace of the last second, and of the last eight readings. |
| Routes took 6.8 s while one reflector was cut off from most racks. | The controller took the quicker reflector's pace, and did not wait for the busy one's answer. | Fixed. It awaits all answers, keeps the last of a reflector that misses one, and passes over the slowest only if no other has fewer peers. |
| With no controller, seven VMs resumed within 0.32 s. | Moves that were staged were all promised the same instant. | Fixed. They are counted too. |
| Routes took up to 610 ms while a rack's way *to* the reflectors had a queue of 600 ms. | Nagle's algorithm holds each write until the last is acknowledged. With a still longer queue, no new session can open within 250 ms. | Open. Push a held write after about 150 ms, and lengthen the attempts to connect. Not attempted. |
| On a very thin link, routes wait behind each other. | A turn is given at least every 2 s, however low the pace. | Open. Wait for the last route instead. Not attempted. |

An independent review drained a rack with one reflector frozen, cut off or crashed, with both frozen, and with both killed every 3 s. Every drain finished.

**Cost.** A drain speeds up a second later after a slow moment. While a reflector is frozen, each reading of the pace takes 500 ms, and so may the first turn. With no
controller, a move also waits for the turns of the staged moves before it. The reflector's answer has a new field.

**Tests.** In `reflector`: `TestAPaceThatIsReadAsASweepBeginsLetsNoBurstOfMovesGo`, `TestAReflectorWithFewEndpointsDoesNotSetThePace`, `TestRoutesKeepThePromiseOnAThinLink` and
`TestRoutesKeepThePromiseWhileAReflectorHasFewEndpoints`. In `turns`: `TestMovesThatWereStagedTakeTheirTurnsAtThePaceWithoutAController`.
`reflector.TestRoutesDoNotWaitForASlowWayBack` and `turns.TestMovesAreNoCloserThanAVeryLowPaceAllows` are expected to fail.
