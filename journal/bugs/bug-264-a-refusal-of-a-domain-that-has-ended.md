# Bug 264: a domain that is restarted as it is offered ends its drain

**State:** fixed.

**How it showed.** An independent review ran `virsh destroy` and `virsh start` just after a move had opened libvirt's job. The drain ended `partial`, and said that the destination's storage does not share locks.

**Cause.** The destination looks for the lock that the source's QEMU holds on each disk, and calls its absence a lasting obstacle. That QEMU had ended.

**Fix.** The source takes no refusal for lasting unless the QEMU that it offered still answers afterwards (`agent/source/migration.go`). That covers every check that depends on the source.

**Test.** `TestADomainThatIsDestroyedAsItIsOfferedBlamesNoHost`.
