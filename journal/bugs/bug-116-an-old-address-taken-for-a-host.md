# Bug 116: after a restart of the store, a host's new address leaves its VMs deaf

**State:** fixed.

**How it showed.** An independent review restarted the store, and later gave a host a new address. Its VM was `running` and deaf until `ferry audit` was run, as in bug 43. So it was after the restore of a backup from before such a change.
If the host also had a stopped VM, no VM could be created any more, and no host was safe to power off.

**Cause.** Routes to the old address were taken for the trace of a forgotten host, which stopped the very repair that would have ended them.

**Fix.** A route that only ties with the record is no better claim, and is outbid at once. And the census lists the addresses that hosts have left at an operator's order, so routes to those prove nothing.

**After a restore.** That list used to end if the store forgot anything, because a forgotten host may have taken such an address since. To keep it was tried, and dropped: a create then succeeded
while a forgotten host's routes led there. The list is now kept, in every checkpoint too, and the routes to such an address are read one by one. They prove nothing if each is that of a recorded VM, and no later than its record.
A VM on a forgotten host has no record, or a higher sequence (`TestAHostsOldAddressIsNotTakenForAForgottenHostAfterARestore`, `TestAForgottenHostIsFoundAtAnotherHostsOldAddress`).

**Cost.** The census has the new field `vacated`.

**Tests.** `TestARouteToAHostsOldAddressIsRepairedUnasked` and `TestAHostsOldAddressIsNotTakenForAForgottenHost`.

**Review.** An independent review repeated all three cases, and they passed. The limit above is real: after a restore, even of a backup from after the change, creates and starts were refused
until a host had been added at the old address and declared down. That worked, and the host could be removed once the stopped VM had been started.
