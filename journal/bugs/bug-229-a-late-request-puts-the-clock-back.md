# Bug 229: a late request puts the ledger's clock back

**Fixed.** The audit's story `rounds-restarts` found seven VMs that were paused 1.4 to 3 s before the window of their job.

## How it was found

`ferry history` gave one job's start as 10:43:34.696 and, a minute later, as 10:43:37.826. Every job had moved by the same 3.13 s, so no VM was paused early: the ledger's clock had gone back.
Between the two answers, the leader had been cut off for 2.2 s, and another had then taken over.

A leader tells each host the time in every poll, and a new leader takes the time from the hosts. TCP delivers what was sent into a cut of that length after about 3 s (0.2 + 0.4 + 0.8 + 1.6).
So every host got a request that was 3 s old, and believed it. The hosts then agreed with each other, and the next leader adopted their time. The logs do not show the requests, so this is
inferred from the figures. The same shift would have put off the deadline of a running job.

The first guess was that the new leases had changed the heartbeats. It was wrong: a heartbeat's age is measured by the store's uptime, and 85a756e2 has the same fault.

## The fix

A message in one direction gives only a lower bound on the time. Both directions now use a round trip.

- A request says what the host's clock must read at least, by the host's own last answer. The host thus knows how old the request can be, and ignores one that is older than 250 ms.
  A host with no time at all takes any, and the next prompt request corrects it.
- A leader treats an answer as an interval, from its question to the answer, and moves its clock no further than that interval requires.

| Also considered | Why not |
| --- | --- |
| A host's clock only goes forward | A host that once took a wrong time could never be corrected. |
| The leader drops slow answers | A starved leader would hear no host, and would impose its own guess. |

Controllers of 85a756e2 send no such bound. During an upgrade they can set a host's clock after a boot, but cannot correct it.

`TestARequestThatWasHeldUpDoesNotPutTheClockBack` and `TestAnAnswerThatWasHeldUpShiftsNoClock` cover the two directions.
