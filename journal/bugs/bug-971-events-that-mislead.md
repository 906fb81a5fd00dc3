# Bug 971: events mislead about failures, tenants and wipes

**Fixed.** An independent review of clients found three cases.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An evacuation or an audit that exited 1 was `done`. | Their responses could not say that work was left. | They can, and `ferry audit` takes its exit code from the same method. |
| A tenant's events lacked `vm.stop`, `vm.delete` and `vm.checked`. | A command's event had only its request's fields. | The tenant is looked up before the command. One that names several tenants' VMs has an event for each. If it fails, those name no tenant, since the reason may name another's VM. |
| A wipe had no `store.restore`. | An empty log looks like a new cluster's. | A log that began empty remembers that, and whichever leader learns of the loss adds the event. |

**Cost.** A command on VMs goes once more through the list of all VMs.

**Tests.** Those of `events/command_test.go`.
