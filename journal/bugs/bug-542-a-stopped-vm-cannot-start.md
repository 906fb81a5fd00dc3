# Bug 542: a stopped VM goes to a host where it cannot start

Fixed. Independent reviews of the design and of maintenance found it.

**How it showed.** A drain gave a stopped VM and its local disk to a full host, to its spread partner's, or to one on probation, although a better one was open.

**Cause.** Stopped VMs were dealt out in turn, on the ground that room does not matter. A local disk ties a VM to its host.

**Fix.** `plan.Site.Park` chooses by the rules and the ranking of a boot, and books each VM beside those before it. VMs with disks choose first.

**The start.** `vm start` preferred a guest's own host even on probation. A guest now leaves a host that has failed more than once. One failure is forgiven, since that is often why the guest has to be started. A reboot, a domain, and a guest whose disk is local or not identified stay on their own host.

**If no host could start the VM,** and it has local disks, the drain is refused. With `--partial` it goes to the nearest thing to such a host, and can start as soon as room is made there.
A VM without local disks blocks nothing, since `ferry vm start` chooses its host anew. Each stopped VM is judged alone, since it takes no room, and the room may be taken after the drain has begun.

Leaving the VM on its host was considered. That holds up no maintenance, but nobody could then start the VM until its end, and its only disk would stay on a host that may be failing.

**Tests.** `TestADrainIsRefusedOnlyForAStoppedVMThatWouldGoWhereItCannotStart`, `TestADrainTiesNoStoppedVMToAHostThatCannotStartIt`, `TestAStoppedVMGoesWhereItCouldStart`, and `TestAStoppedVMStartsOnASoundHostIfItsOwnIsOnProbation`, which was the marked test.
