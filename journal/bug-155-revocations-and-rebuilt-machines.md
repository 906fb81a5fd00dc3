# Bug 155: rebuilt control machines forget revocations

**State:** fixed in part.

**How it showed.** An independent tester made a backup, revoked an operator and two hosts, and rebuilt all control machines from `cluster/` and that backup. The revoked operator then stopped a VM, and a revoked host was given one.
A host that joined again got a certificate which the other hosts refused.

**Cause.** Only controllers write revocations back ([bug 32](bug-32-forgotten-revocations.md)), and they had lost theirs. Every host still had them, but a host's word must revoke nobody.

**Fix.** The signed list of hosts, which every host keeps, has the revocations too. A leader that takes in a lost list writes them into the store, before it counts that host as having reported.
A list with new revocations raises the edition as far as a deletion does, because a revoked host keeps the list from just before, and may be the first to show one.
`ferry revoke` waits up to 3 s for hosts to keep that list (`TestARevocationIsConfirmedOnlyOnceTheHostsKeepIt`).

**Still open.** Until the first host has shown its list, the rebuilt machines admit a revoked holder, and what it does meanwhile stays done. Nothing on them tells of the revocation, and to admit
no operator until a host has reported would lock out the one who must fence the hosts. Copying `revoked.json` to them closes that gap, as [the guide](../docs/install.md#restore-a-backup) says.
It also covers a revocation that no host took in time, and a cluster with over 5,000 revoked holders, whose list has none.

**Cost.** The list has the new field `revoked`, and each revocation sends it to every host. An intruder's false revocations must now be deleted from the hosts' lists too, as the runbook says.

**Tests.** `TestARevocationOutlastsEveryControlMachine` and `TestAHostCannotRevokeByItsList`. `TestARevocationHoldsBeforeAnyHostHasReportedToRebuiltMachines` shows the gap, and is expected to fail.

**Review.** Another independent tester repeated the case on real processes. The revoked operator and host were refused, and a VM moved to the host that had joined again.
