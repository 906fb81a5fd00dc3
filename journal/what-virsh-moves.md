# What virsh moves, and Ferry refuses

Ferry now moves [paused domains](paused-domains.md), [snapshots and checkpoints](snapshots-and-checkpoints.md), [plugged memory](plugged-memory.md) and domains on shares that libvirt does not know. Each refusal that is left guards a promise that virsh does not make.

## A share that libvirt does not know

libvirt goes by a file system's name, and needs `--unsafe` for any other. Ferry passes that flag if each writable file has `cache='none'` and QEMU's lock, because its destination must then find the same inode and that lock.
Passing it for every domain was considered. A file system without shared locks would then be proved by an inode's number alone, and one with a cache of its own could show the destination old blocks.

## What is left

This list is from reading Ferry's checks beside `qemuMigrationSrcIsAllowed` of libvirt 9.0.

| The domain | Why Ferry refuses it | What would lift that |
| --- | --- | --- |
| is emulated | QEMU 7.2's migration misses such a guest's writes. | QEMU 10 logs them all, so the refusal could ask for the version. |
| is asleep | [QEMU 7.2 wakes it, and libvirt calls it running after QEMU 10](bugs/bug-128-a-sleeping-guest.md). | A change to libvirt. |
| has stopped for an I/O error | Its failed requests would be repeated on storage that nobody has checked. | Nothing: repair the storage. |
| has been stopped by a panic or its watchdog | libvirt would call it paused by its operator on the destination, and forget why. | Carrying the reason. |
| has a USB device passed through | The destination would give it another device that happens to match. | Nothing. |
| has a VF with failover | QEMU unplugs the VF during the migration, which Ferry takes for a guest that gives up a device. | Hardware to test it on. |
| has a block device without a WWID, such as DRBD's | Ferry cannot tell that two hosts share it. | An identity for each such kind, and a kernel that has DRBD to test it on. |
| is transient, and has yet to obey `virsh reboot` | It would end for good on its new host, as it does after `virsh migrate`. | Booting it from the offer. |
| has an image on a hard mount, and the destination's is soft | A timeout there would lose writes. | Nothing. |
| has an image that libvirt would give to root | The death of the paused copy would stop the other's writes. | Nothing. |
| is on a host without the hook or `cgroup2` | Either keeps a second copy from running. | Nothing. |
