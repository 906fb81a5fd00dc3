# Bug 116: after a restart of the store, a host's new address leaves its VMs deaf

**State:** fixed in part.

**How it showed.** An independent tester restarted the store, and later gave a host a new address. Its VM was `running` and deaf until `ferry audit` was run, as in bug 43. So it was after the restore of a backup from before such a change.
If the host also had a stopped VM, no VM could be created any more, and no host was safe to power off.

**Cause.** Routes to the old address were taken for the trace of a forgotten host, which stopped the very repair that would have ended them.

**Fix.** A route that only ties with the record is no better claim, and is outbid at once. And the census lists the addresses that hosts have left at an operator's order, so routes to those prove nothing.

**Still open.** That list ends if the store forgets anything, because a forgotten host may have taken such an address since. A stopped VM's route then looks like a forgotten host's again, and the refusal says how to go on.
One fix was tried, and dropped: to keep the list through a restore. The start then succeeded, but so did a create while routes led to that address. A forgotten host there would have looked just the same,
and its VMs' names and addresses could have been given out. The refusal is the lesser harm.
`TestAHostsOldAddressIsNotTakenForAForgottenHostAfterARestore` shows it, and is expected to fail.

**Cost.** The census has the new field `vacated`.

**Tests.** `TestARouteToAHostsOldAddressIsRepairedUnasked` and `TestAHostsOldAddressIsNotTakenForAForgottenHost`.

**Review.** An independent tester repeated all three cases, and they passed. The limit above is real: after a restore, even of a backup from after the change, creates and starts were refused
until a host had been added at the old address and declared down. That worked, and the host could be removed once the stopped VM had been started.
