# Bug 542: a stopped VM goes to a host where it cannot start

Narrowed. Independent reviews of the design and of maintenance found it.

**How it showed.** A drain gave a stopped VM and its local disk to a full host, to its spread partner's, or to one on probation, although a better one was open.

**Cause.** Stopped VMs were dealt out in turn, on the ground that room does not matter. A local disk ties a VM to its host.

**Fix.** `plan.Site.Park` chooses by the rules and the ranking of a boot, and books each VM beside those before it. VMs with disks choose first.

**What is left.** If no host could start the VM, it still goes to the nearest thing to one, since the place must be emptied. `vm start` still prefers a VM's own host, even on probation.

**Tests.** `TestAStoppedVMGoesWhereItCouldStart`. `TestAStoppedVMStartsOnASoundHostIfItsOwnIsOnProbation` is marked, and shows the start on probation.
