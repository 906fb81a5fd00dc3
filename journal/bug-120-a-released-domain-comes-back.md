# Bug 120: a restore adopts a released domain again

**State:** fixed.

**How it showed.** An independent tester released a domain that had joined a tenant's network, and put the store's disks back to before the release. With no order, Ferry took the running guest off its bridge again.

**Cause.** To the controller, a record with no copy beside a domain that runs meant that libvirt had started the domain again. A release that the store has lost looks the same. [Bug 112](bug-112-a-deleted-server-comes-back.md) was the same mistake.

**Fix.** A host says whether it still keeps the domain off its bridges, which it does until the release. From a record that is older than the store's incarnation, Ferry takes back only such a domain.
Any other is listed as `lost`, and its host is not safe to power off until the domain is adopted or has gone.

**Cost.** A new field in the agent's report. If libvirt starts a domain again before its host has confirmed the restored record, it takes `ferry vm adopt` unless the domain is on a tenant's network and its agent is of this release.
A host learns of the release of a domain that is shut off only by asking the ledger, within about a minute; a release that the store loses sooner is still undone when the domain starts.

**Tests.** `TestAReleasedDomainIsNotAdoptedFromARestoredRecord`.
