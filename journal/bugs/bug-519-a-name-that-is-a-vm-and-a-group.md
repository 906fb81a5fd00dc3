# Bug 519: a repeated deletion takes another tenant's group

**Fixed.** An independent review of the clients found it. One tenant had a VM named `web`, and another a group. `ferry vm delete web` deleted the VM, and the same command again deleted the group.

**Cause.** A name that no VM had was taken for a group's, and nothing kept the two apart.

**Fix.** Creating and adopting both refuse a VM that would make a name mean both. A name that does so already is refused wherever it is resolved, and the refusal offers `vm/NAME` and `group/NAME`.
We considered keeping a group within one tenant, but a repeat would then still delete that tenant's group.

**Cost.** Scripts that use such a name must say which they mean.

**Tests.** `TestNoNameComesToMeanBothAVMAndAGroup` and `TestANameThatAlreadyMeansBothIsRefused`.
