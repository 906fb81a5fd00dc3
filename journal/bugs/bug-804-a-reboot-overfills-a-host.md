# Bug 804: a reboot of an enlarged domain overfills its host

Fixed. An independent review of the promises found it.

**How it showed.** After `virsh setmaxmem --config` and `ferry vm reboot`, a host of 2 GiB had 3 GiB in use.

**Cause.** The checks before the shutdown dropped the domain's new size, and a VM that a reboot has stopped may always boot on its own host.

**Fix.** `reserveRoomToGrow` looks for room for the new memory and vCPUs before the shutdown, and credits the host with only the old.

**Cost.** Such a reboot is refused, and needs `--at` or more room.

**The rest.** At first the growth was not reserved, so the host could fill while the guest shut down. The check now reserves it under the lock on the fleet's room. The reboot's goal stores the reservation for the next leader, which no test covers.

**Tests.** `TestADomainThatCouldNotBootAgainIsLeftRunning`, and `TestAHostKeepsTheRoomIntoWhichARebootingDomainGrows`, which failed without the reservation.
