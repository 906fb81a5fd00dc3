# Bug 118: once the store has begun again, a stuck keeper holds up its whole host

**State:** fixed.

**How it showed.** An independent review stopped one keeper, and restarted the store. The host's other VMs could then not be moved, and stopped VMs on other hosts not be started, until that keeper ran again.

**Cause.** A host vouches once each of its copies has confirmed its record, and every such confirmation asked the copy's keeper.

**Fix.** A record that is still true is confirmed without the keeper, since no move ends by that, and the host then vouches. The keeper is told when it answers.

**After a wipe or a restore** the claim still asked the keeper, because a claim may let a source delete its copy. But that is true only of a copy's first claim, so a later one now does without the keeper.
An agent that has restarted knows nothing of the copy, and must not claim it. It puts back the record that it has on its disk, stale and not stopped, and reports the copy as present in an unknown state.
That VM is `unknown`, its name and addresses are taken, and the host vouches. To put it back as stopped was considered: the VM could then have been started elsewhere without `--fenced`.

The host still waits if it has lost that record too, or if the keeper got stuck before its first claim, and the move's source puts nothing back.

**Cost.** One more call to each keeper when the store restarts.

**An independent review** repeated the first case. The other VMs moved and started, and the stuck one moved once its keeper ran again.

**Tests.** `TestAStuckKeeperDoesNotKeepItsHostFromVouchingAfterTheStoreRestarts`, `TestAStuckKeeperDoesNotKeepItsHostFromVouchingAfterAWipe` and `TestAStuckKeeperDoesNotKeepARestartedAgentFromVouching`.
