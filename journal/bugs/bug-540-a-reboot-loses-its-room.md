# Bug 540: `vm reboot` leaves a VM stopped

Fixed. Independent reviews of maintenance and of the design found its two halves.

**How it showed.** In a full fleet, a `vm create` took the room between the stop and the boot. And if the host was cordoned while the guest shut down, the VM went to a host that lacked its local disk.

**Cause.** A stopped VM takes no room, and only a drain's restart reserved any. Only that restart located the disks after the shutdown.

**Fix.** A VM that is being rebooted counts on its host until the command ends. After the shutdown, a VM with a disk keeps to its own host, unless the checks before the shutdown were for another.
Our first try only located the disks again. That failed, since a local disk that has never moved has no label to pin it.

**Cost.** None is known.

**Test.** `TestARebootKeepsItsRoom`. The disk's half was checked only with the review's script.
