# Bug 155: rebuilt control machines forget revocations

**State:** open in one case, which has a marked test: the first operator, no backup, and a rebuild within a week of `ferry init`.

**How it showed.** An independent review made a backup, revoked an operator and two hosts, and rebuilt all control machines from `cluster/` and that backup. The revoked operator then stopped a VM, and a revoked host was given one.
A host that joined again got a certificate which the other hosts refused.

**Cause.** Only controllers write revocations back ([bug 32](bug-32-forgotten-revocations.md)), and they had lost theirs. Every host still had them, but a host's word must revoke nobody.

**Fix.** The signed list of hosts, which every host keeps, has the revocations too. A leader that takes in a lost list writes them into the store, before it counts that host as having reported.
A list with new revocations raises the edition as far as a deletion does, because a revoked host keeps the list from just before, and may be the first to show one.
`ferry revoke` waits for hosts to keep that list (`TestARevocationIsConfirmedOnlyOnceTheHostsKeepIt`).

That left three gaps, which were closed later.

| Gap | Fix |
| --- | --- |
| Until a host had shown its list, a revoked operator was admitted, and could make a token for a new name. | A member or a controller that starts without `revoked.json` notes the time. Until the heralds have been heard, it refuses people whose certificates are older (`pki/rebuilt`). |
| `ferry revoke` succeeded although no host had stored the revocation. | It now fails, and says that the holder is revoked all the same. |
| With over 5,000 revocations, the list had none. | The bound is now in bytes, and holds about 35,000. Beyond it the earliest stay listed, and `ferry revoke` fails. |

The first gap had been left open because refusing every operator would lock out the one who must fence dead hosts. That was wrong: whoever rebuilds the control machines has the authority's key,
and `ferry reissue` gives a certificate that is newer than the machines. A thief cannot get one, because renewal stands behind the same gate.

| Other option | Why not |
| --- | --- |
| Hosts push their signed lists to the store | The thief can still be first. |
| `ferry store restore` fetches the lists | It needs the hosts to be up at that moment, and does nothing for a rebuild without a backup. |
| Tell `ferry init`'s certificates by their age | An operator who joins in the first minutes would pass for one. Controllers now mark the certificates that they issue. |

**The limit.** Take machines that are rebuilt from `cluster/` with no backup, before any honest host has registered. Every byte on them, and every message that they have received, can be the same
as in a first installation from that directory. A first installation must admit the operator that `ferry init` made, since only that operator can make the first host's token. So the rebuilt machines admit
that certificate too, revoked or not, and any that an earlier release issued without the mark. They must also admit hosts, which are all that can bring the revocations back. [The threat model](../../docs/threat-model.md) states this.

**The last attempt.** One thing does differ: the date. Machines that first start over a week after a certificate was issued no longer exempt it (`TestMachinesThatAreRebuiltLongAfterInitDoNotTakeItsOperatorOnTrust`, which failed without that).
An installation that late needs `ferry reissue`, as its refusal says. This also shuts out earlier releases' certificates, a week after their last renewal.

The first week stays open. Closing it means that every installation begins with `ferry reissue`, so the previous release's installation guide would fail at `ferry token`.
The command cannot take that step by itself, because the guide has `cluster/` locked away by then.

**Cost.** The list has the new field `revoked`, and each revocation sends it to every host. An intruder's false revocations must now be deleted from the hosts' lists too, as the runbook says.

**Tests.** `TestARevocationOutlastsEveryControlMachine` and `TestAHostCannotRevokeByItsList`. `TestARevocationHoldsBeforeAnyHostHasReportedToRebuiltMachines`, `TestARevocationThatNoHostHasStoredIsNotConfirmed` and `TestTheHostsKeepARevocationForEachHostOfTheLargestFleet`.
The first of those used to give the thief a certificate that was signed after the rebuild, which takes the authority's key. It now gives him an older one.

**Review.** Another independent review repeated the case on real processes. The revoked operator and host were refused, and a VM moved to the host that had joined again.
