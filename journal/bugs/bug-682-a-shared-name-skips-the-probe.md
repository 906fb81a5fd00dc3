# Bug 682: `--fenced` is not checked for a VM that has a group's name

**Fixed.** Two independent reviews found it, of the core and of the fixes to commands. Two copies ran.

**Cause.** The check of bug 640 took a failed lookup for "no VM". Since bug 519's fix the lookup fails for such a name, which `recover` and the deletion take as the VM's.

**Fix.** The check then uses the VM of that name.

**Cost.** None.

**Test.** `TestNoHostIsFencedWhileItsKernelAnswers`.
