# Bug 120: a restore adopts a released domain again

**State:** fixed.

**How it showed.** An independent review released a domain that had joined a tenant's network, and put the store's disks back to before the release. With no order, Ferry took the running guest off its bridge again.

**Cause.** To the controller, a record with no copy beside a domain that runs meant that libvirt had started the domain again. A release that the store has lost looks the same. [Bug 112](bug-112-a-deleted-server-comes-back.md) was the same mistake.

**Fix.** A host says whether it still keeps the domain off its bridges, which it does until the release. From a record that is older than the store's incarnation, Ferry takes back only such a domain.
Any other is listed as `lost`, or as `stopped` if its record says so, and its host is not safe to power off until the domain is adopted or has gone.

At first a host took up to a minute to learn of the release of a domain that was shut off, and a second review showed that a restore in that minute still undid it. Now the controller has the host read the ledger before it answers.

**Cost.** A new field in the agent's report. If libvirt starts a domain again before its host has confirmed the restored record, it takes `ferry vm adopt` unless the domain is on a tenant's network and its agent is of this release.
The release or deletion of a domain on a tenant's network takes one more call, and exits 1 if the host could not give the bridges back, as when libvirtd is down.
A host that is declared down and silent cannot be told. Until it is back the controllers remember the release as an absence, and repeat it after a restore (`TestARestoreUndoesNoReleaseThatTheDomainsHostHasMissed`).

**Tests.** `TestAReleasedDomainIsNotAdoptedFromARestoredRecord` and `TestAHostKnowsOfAReleaseOnceItIsDone`.

**Tried again.** An independent review released a domain while it ran and while it was shut off, put the store's disks back, and then left it running or started it again. It stayed on its bridge, but for the case that is now fixed.
