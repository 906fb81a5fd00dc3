# Bug 996: a retired controller's name holds up local disks

Open. An independent review of the fix of [bug 1061](bug-1061-lost-control-machines.md) found it, in four runs of four. Its controls passed.

A controller is replaced under a new name, which `ferry init --authority` always does. Later the store alone restarts while some host is off. Stopped VMs with local disks then do not boot, as before the fix of [bug 853](bug-853-a-restart-holds-up-local-disks.md). No data is lost.

That fix trusts the store again once every controller recalls the same places of the VMs. `recovery.State.Controllers` only grows, so `AllRecall` waits for the retired name, even if that is revoked.

No fix was tried, and no test shows it. A revoked name could be dropped from the list, but only once the others are known to recall all that it did.
