# Bug 804: a reboot of an enlarged domain overfills its host

Fixed. An independent review of the promises found it.

**How it showed.** After `virsh setmaxmem --config` and `ferry vm reboot`, a host of 2 GiB had 3 GiB in use.

**Cause.** The checks before the shutdown dropped the domain's new size, and a VM that a reboot has stopped may always boot on its own host.

**Fix.** `checkRoomToGrow` looks for room for the new memory and vCPUs before the shutdown, and credits the host with only the old.

**Cost.** Such a reboot is refused, and needs `--at` or more room.

**What is left.** The growth is not reserved, so the host may fill while the guest shuts down, as when two enlarged domains reboot at once.

**Test.** `TestADomainThatCouldNotBootAgainIsLeftRunning`.
