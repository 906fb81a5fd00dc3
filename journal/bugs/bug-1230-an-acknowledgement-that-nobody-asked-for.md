# Bug 1230: on QEMU 11.1 or later, a domain of the default machine type never moves

**Found by** an independent reading of Ferry against QEMU's source, which then ran QEMU 11.2. Both of two drains failed with "the VM is not paused", and QEMU stopped the guest six times in 40 s.

**Cause.** The relay trusted QEMU to wait for `switchover-ack` whenever libvirt offered that capability. Since QEMU's commit 13a9616805, machine types of 11.1 and later wait only if a device
asks them to, and an acknowledgement that nobody asked for fails the migration.

**Fix.** Before the stream starts, the agent asks QEMU whether its migration has the property `switchover-ack-legacy`, and whether the domain's machine type sets it. If the first holds and the second
does not, the relay holds the stream back as it does for QEMU 7.2. Comparing version numbers would be wrong for distributions that name their own machine types.

**Test.** `TestOnlyTheNewMachineTypesOfANewQEMURefuseSwitchoverAck` checks the rule. No test of the gate runs such a QEMU. By hand, a `pc-i440fx-11.1` domain moved with one stop under QEMU 11.1.3 and libvirt 12.8.
