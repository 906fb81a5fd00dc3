# Bug 684: a drain restarts a VM that can move live by now

**Fixed.** An independent review of the fixes to rollouts and commands found it. The operator had raised the VM's `max_silence` while the restart waited.

**Cause.** A planned restart was taken back only if the policy came to forbid it.

**Fix.** It is also taken back if it was planned because of the VM's limits, and those are loosened. If the VM is still too hot, the rule of bug 560 plans the restart again. A new leader does not know why a restart was planned, and keeps it.

**Cost.** Up to 10 s more for a VM that stays stuck.

**Test.** `TestADrainRestartsNoVMWhosePolicyHasComeToForbidThat` and `TestADrainRestartsAVMThatTurnsOutTooHot`.
