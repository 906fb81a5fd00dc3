# Two unexplained failures

## A domain's retry does not find its spare

`TestALatePauseOfADomainSendsOnlyWhatHasChangedAgain` failed in one run of the gate, and once among 24 copies that ran together. The retry sent the whole memory again. The move was verified, so only time was lost.

In the second failure, the destination had read 28 MiB back from its QEMU without an error, and yet staged the next copy without a spare, 0.3 s later.
So the spare is lost between `Salvage` and `room.reserve`. Its first check against the ledger comes too late to be the cause.

This has since been explained and fixed, as [bug 401](bugs/bug-401-a-spare-lost-in-clearing-up.md).

## The audit's `rollout-losses`

The story failed in one run on 32 cores, beside the default audit, which passed. Its output was not kept, so the broken promise is not known.

It was played three more times, with the default seed, on a crowded machine.

| Run | Result |
| --- | --- |
| On six cores that eight other jobs shared | 142 silences, in which the audit's own client had almost stopped sending. None of the rollout's promises broke. |
| On four cores, at a load of 280 | One such silence, and a route that was 1.7 s late. The audit's observer held another VM at its commit for that time, and reads all of an agent's moves on one connection. The judge should have excused that, but took its stalls unsorted (fixed in 6b477255). We first blamed the observer's write to its timeline, which no longer blocks. |
| On four cores, after both changes | It passed. |

Reading the code for this story found bug 422, which can break its promises P132 and P135. That or the unsorted stalls may have caused the first failure, and we cannot tell which.

`rounds-upgrade` once failed after 5 s, in a checkout without history. It builds the older release with `git archive`.
