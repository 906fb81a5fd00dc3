# Bug 139: `ferry recover --resume` exits 3 after it has resumed the VM

**State:** fixed.

**How it showed.** An independent review found it. A domain was in doubt, and its source's libvirtd was away. `ferry recover --resume` printed "refused" and exited 3, which means that nothing has changed. The guest ran, since its keeper does not need libvirtd for that.

**Cause.** The agent reported every error as a refusal, also those that came after it had accepted the recovery: of claiming the record, and of hearing from libvirt that the domain runs.

**Fix.** Those errors are failures, so the command exits 1. The message says that the domain may be running.

**Cost.** None.

**Test.** `TestRecoveryDoesNotSayThatADomainRunsBeforeLibvirtHasResumedIt` took any exit code but 0, and now takes only 1.

**A related report is no bug.** If libvirtd dies during `virsh destroy`, after it has signalled QEMU, the domain is listed as `lost` and not as `stopped`. That was reproduced. But `virsh destroy` then fails, and the next libvirtd
itself says `shut off (crashed)`. Ferry says the same, and takes the domain back after `virsh start`.

**Checked.** An independent review found that the changed test is stricter than before, and fails without the fix.
