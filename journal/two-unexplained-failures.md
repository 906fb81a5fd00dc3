# Two unexplained failures

## A domain's retry does not find its spare

`TestALatePauseOfADomainSendsOnlyWhatHasChangedAgain` failed in one run of the gate, and once among 24 copies that ran together. The retry sent the whole memory again. The move was verified, so only time was lost.

In the second failure, the destination had read 28 MiB back from its QEMU without an error, and yet staged the next copy without a spare, 0.3 s later.
So the spare is lost between `Salvage` and `room.reserve`. Its first check against the ledger comes too late to be the cause.

## The audit's `rollout-losses`

The story failed in one run on 32 cores, beside the default audit, which passed. Its output was not kept, so the broken promise is not known.
