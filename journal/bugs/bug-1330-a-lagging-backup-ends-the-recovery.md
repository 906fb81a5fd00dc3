# Bug 1330: a standby with a lagging backup ends the recovery

**Fixed.** `TestADisconnectedExternalVMOutlastsAWipeUnlessItWasDeleted` failed once with "the external VM's address was given out again". Twelve more runs passed, and that run's logs were not kept.

**Cause.** Only the controllers' registers know a disconnected external VM. The standby's lags by up to half a second, and one that has missed a deletion is not used at all.
The recovery waited only for the controllers that had already reached the new store. If the standby came first, it ended the recovery, and the last leader's register was never read.
This was found by reading, and then shown with a lagging disk. That it caused the one failure is inferred: that test wipes the store just after a deletion.

**Fix.** A controller whose backup has missed a deletion, or is older than the hosts' checkpoints, makes the recovery wait for the other controllers too.
Always waiting for them would add 30 s to every recovery with a dead controller.

**Cost.** Those 30 s, if the last leader was lost with the store and the standby lags. Its external VMs may then still be forgotten.

**Test.** `TestARecoveryWaitsForTheLastLeadersBackupIfItsOwnLags`.
