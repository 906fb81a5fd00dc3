# Bug 117: a drain leaves a stopped VM behind without a word

**State:** fixed.

**How it showed.** An independent review restarted the store while one host was dead. A drain of another host then said that it had had no VMs to move, and left a stopped VM there.

**Cause.** Until every host has reported or is fenced, such a VM is `unknown`, and may not be given to another host. The drain looked only at VMs that it could give away.

**Fix.** The drain names the VM, and says why it stays, as it does when no other host is open. It still gives the VM away if the host reports before it ends. A stopped VM does not mind a power cut, so the drain does not wait.

**Cost.** None.

**Test.** `TestADrainNamesAStoppedVMThatItHasToLeave`.

**Review.** An independent review repeated the case. The drain named the VM, and a second one gave it away once the dead host was fenced.
