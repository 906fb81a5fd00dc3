# Bug 2161: a paused domain's move loses its UEFI variables

**State:** fixed.

**How it showed.** An independent review of libvirt's domains moved a suspended domain with OVMF, and ended it before any resume. It booted with the template's variables, and an evacuation overwrote the last good file with them.

**Cause.** QEMU writes the variables that it has been sent only when the guest first runs. Only a domain with local disks carried the file itself.

**Fix.** The offer of a paused domain carries the file too, and the destination makes it durable before QEMU starts.

**Cost.** Up to 1 MiB more in the offer. A domain that came paused by `virsh migrate`, and has not run since, has a stale file on its source already.

**Test.** `TestAPausedDomainArrivesWithItsVariablesAndOutlastsCommandsThatWaitForIt`.
