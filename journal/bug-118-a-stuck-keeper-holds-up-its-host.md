# Bug 118: once the store has begun again, a stuck keeper holds up its whole host

**State:** fixed in part.

**How it showed.** An independent tester stopped one keeper, and restarted the store. The host's other VMs could then not be moved, and stopped VMs on other hosts not be started, until that keeper ran again.

**Cause.** A host vouches once each of its copies has confirmed its record, and every such confirmation asked the copy's keeper.

**Fix.** A record that is still true is confirmed without the keeper, since no move ends by that, and the host then vouches. The keeper is told when it answers.

**Still open.** If the store has lost the record or has an older one, the claim changes the VM's sequence, and may let a source delete its copy. That needs the keeper's word, so the host still waits. So it does if its agent has restarted
since the keeper got stuck, and then knows nothing of the copy. Nothing is lost, and the refusals name the host. To vouch for the host's other VMs alone has not been tried.

**Cost.** One more call to each keeper when the store restarts.

**An independent tester** repeated the first case. The other VMs moved and started, and the stuck one moved once its keeper ran again.

**Tests.** `TestAStuckKeeperDoesNotKeepItsHostFromVouchingAfterTheStoreRestarts`. The one for a wipe is expected to fail.
