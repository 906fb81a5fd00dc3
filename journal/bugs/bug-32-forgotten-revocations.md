# Bug 32: revocations are forgotten with the store

**State:** fixed.

**How it showed.** After a wipe or a restore, the store admitted a revoked operator at once, with the right to write everything. And if a holder had been
revoked and had joined again before the wipe, `ferry revoke` succeeded and left its certificate working.

**The cause.** Revocations were only in the store and in the daemons' memory, and nothing wrote them back. A revocation counted on from the highest
generation that was remembered, so a missing record was taken for proof that there had been none.

**The fix.**

- Each daemon keeps the revocations that it hears of in `revoked.json`, beside its certificate and away from the store's data. `ferry revoke` answers once the
  controller has synced that file. A machine that joins is given the list.
- A store member tells its clients all that it remembers, even before it serves. Each controller writes what the store lacks back into it.
- A revocation raises the generation to at least the time in milliseconds. So it passes an earlier one that every machine has forgotten, unless the clock has
  also gone back. A wrong clock can do no harm otherwise: the generation still rises by one at least.
- No certificate is issued in a generation so high that the next would overflow. An operator could have written such a generation into the store.

**An independent review found** that a thief with an operator's key could damage the store's record of revocations, after which `ferry revoke` always failed.
It now replaces such a record (`TestAThiefCannotStopHisRevocationByDamagingTheRecord`). And a daemon that was stopped could drop a revocation that it had
just heard of. It now writes that first (`TestADaemonThatIsStoppedKeepsWhatItHasJustHeard`).

A later review found that `ferry store` commands did not read `revoked.json`, and so believed a revoked member. While that member ran, the others waited for it after a restart,
and `ferry store begin` refused because "every member is present". The commands now know what their member knows (`cli.TestTheStoreCanBeginWithoutARevokedMember`).

**The cost.** One small synced write on every daemon for each revocation. A false revocation by an intruder no longer goes away with a restore; the runbook
says how to remove it.

**The tests,** in `pki/enroll`: `TestARevocationOutlastsTheStoresDisks`, `TestRevokeHoldsAfterTheStoreHasForgottenAnEarlierOne`,
`TestAMemberRemembersARevocationThroughAWipeWithNoController`, `TestARestartedControllerGivesItsRevocationsToAStoreOnNewMachines`,
`TestANewDaemonKnowsTheRevocationsBeforeItReachesTheStore`, `TestRevokeHoldsThoughEverybodyHasForgottenAnEarlierOne` and `TestNoCertificateIsIssuedThatCouldNotBeRevoked`.

An independent review read the change to the `ferry store` commands, and found no fault in it.
