# Bug 522: a drain restarts a VM whose policy now forbids that

**Fixed.** An independent review of maintenances found it. A planned restart waited for room, `ferry vm policy --if-stuck block` exited 0, and the drain shut the VM down.

**Cause.** The policy was read once, when the restart was planned.

**Fix.** A job takes back a restart that the policy no longer allows, and moves the VM live if it can. That alone leaves a race. So a restart first reserves its room and then reads the ledger's policy,
while a change of policy first writes and then looks for that reservation. One of the two always sees the other. A change that comes too late exits 1, and says so.

**Cost.** One read of the ledger for each restart.

**Test.** `TestADrainRestartsNoVMWhosePolicyHasComeToForbidThat`. No test aims at the race.
