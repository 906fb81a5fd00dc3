# Bug 662: a domain that dies as its local disk arrives loses its UEFI variables

**Found by** an independent review of libvirt's connector.

**How it showed.** The destination's QEMU died just after the disks had changed hands. The domain could then boot only there, and did so with the template's variables.

**Cause.** QEMU's stream carries the variables, but QEMU writes them only when the guest runs.

**Fix.** The offer of a domain with local disks has the variables, and the destination makes them durable before it starts QEMU. Once the guest is paused, the source compares its file with the offer, and aborts the attempt if they differ.
Sending them in the pause would have spared that abort, at the price of several flushes in every such pause.

**Cost.** The pause reads one cached file of about half a megabyte. A guest that writes a variable during an attempt needs another attempt. A running domain with local disks and over 1 MiB of variables must be shut down to move.

**Tests.** `TestVariablesThatChangeDuringACopyOfLocalDisksArriveBeforeTheGuestRuns` failed without the fix. `TestADomainThatDiesAsItsLocalDiskArrivesKeepsItsUEFIVariables` did not in its one run, so its power cut can come too late to show the bug.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
