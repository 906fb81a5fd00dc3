# Bug 2001: a second copy starts on a prepared drain's destination

**Found by** independent reviews of the design and of the connectors.

**What happened.** While a drain was prepared, `virsh start` on its destination ran a second copy. Both wrote one RBD image, and the audit passed.

**Cause.** The door left a move's destination to the hook, which has a marker only once QEMU is about to arrive. The agent also took any QEMU of that name for the staged copy's.

**Fix.** A destination holds no claim before the handover. A staged copy hides a QEMU from the audit only once it has a marker.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestNoHostStartsADomainWithoutItsClaim`.
