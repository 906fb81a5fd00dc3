# Bug 760: after a restart of the store, a running domain stays `lost` or `stopped`

**Fixed.** An independent review of stops and boots found it.

**How it showed.** A host lost power, the store restarted, and the host came back. Its domains ran, but Ferry never took them back, so a stop or an evacuation missed them.

**Cause.** Since [bug 120](bug-120-a-released-domain-comes-back.md), an old record counts only if the host knows of no release. A host could say that only of a domain on a tenant's network.

**Fix.** A host also reports whether it still has the domain's file of adoption, which every release removes.
Renewing the record when the leader confirms the domain was considered, but would miss a domain that `virsh` starts on a host that has not rebooted.

**Cost.** One field in the agent's report. Under an older agent, the domain still needs `ferry vm adopt`.

**Test.** `TestADomainIsTakenBackIfTheStoreHasRestartedWhileItsHostWasOff` failed without the fix.
