# Bug 542: a stopped VM goes to a host where it cannot start

Fixed. Independent reviews of the design and of maintenance found it.

**How it showed.** A drain gave a stopped VM and its local disk to a full host, to its spread partner's, or to one on probation, although a better one was open.

**Cause.** Stopped VMs were dealt out in turn, on the ground that room does not matter. A local disk ties a VM to its host.

**Fix.** `plan.Site.Park` chooses by the rules and the ranking of a boot, and books each VM beside those before it. VMs with disks choose first.

**The start.** `vm start` preferred a guest's own host even on probation. A guest now leaves a host that has failed more than once. One failure is forgiven, since that is often why the guest has to be started. A reboot, a domain, and a guest whose disk is local or not identified stay on their own host.

**If no host could start the VM,** it still goes to the nearest thing to one. No choice is better: by the premise no open host can start it, and its own is about to lose power. On an open host it can start as soon as room is made, and a return brings it home.
Refusing the drain would hold up a maintenance for a VM that does not run. No independent review has judged this argument.

**Tests.** `TestAStoppedVMGoesWhereItCouldStart`, and `TestAStoppedVMStartsOnASoundHostIfItsOwnIsOnProbation`, which was the marked test.
