# Bug 666: the cure for a domain in doubt loses its TPM, or hides its disk

Fixed. An independent review of libvirt's connector found it.

The runbook has an operator delete such a domain, and then define and start it again. The keeper ends the paused copy as if it had moved, so libvirt deleted the TPM's state, and the domain booted with an empty one.
With a local disk, the deletion also took the record that `--lose-writes` needs, and the disk kept its hidden name for good.

The agent now reads the TPM's state before it discards the copy, and puts it back once libvirt has forgotten the domain. Changing how the keeper ends the copy would not have helped running keepers,
and would have let a waiting `virsh start` through. If the agent dies in between, the state is still in `departed/`.

A domain whose disks are `leaving` is not deleted. The refusal names the host to bring back, and `--lose-writes`.

`TestADomainInDoubtThatIsDeletedKeepsItsTPMAndItsDisks` shows both.
It has passed once, and has not been run without the fix.
