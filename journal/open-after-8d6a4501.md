# Open finds of the reviews of 8d6a4501

None of these has a marked test yet. [The known issues](../docs/known-issues.md) have the earlier finds that lose data.

## New bugs

Independent reviews of libvirt's connector, the operator's tools and the core repeated each of these on 8d6a4501, beside a control. The gate showed the last, once. Rank 1 is lost data or a second copy.

| Bug | Rank | What happens |
| --- | --- | --- |
| 660 | 1 | `vm start` of a transient domain overwrites its host's TPM state with the ledger's older copy. |
| 661 | 1 | `vm start` boots a transient domain's base image although a new overlay lies beside it, or overwrites newer UEFI variables. |
| 662 | 1 | A domain whose QEMU dies as its local disk arrives boots with the template's UEFI variables. |
| 663 | 1 | An arriving domain overwrites the UEFI variables of a domain that had its name before `virsh domrename`. |
| 664 | 1 | Ferry cannot undefine a domain with saved memory. An aborted move back lifts the hold on that definition, and `virsh start` runs a second copy. |
| 667 | 2 | `--if-stuck restart` shuts down a domain whose disk cannot be copied, and boots it on its old host. |
| 669 | 2 | A wipe or restore forgets a disconnected external VM, and gives its address away. |
| 674 | 2 | A drain over a path that flaps stayed at 46%, tried both destinations, and ended `partial`. `TestADrainFinishesOverAPathThatFlaps` showed it under load. The cause is not known. |

These causes are from reading the code.

| Bug | Cause |
| --- | --- |
| 660 | `addTPM` returns its obstacle before it strips a running TPM from the definition. `install` then restores that copy over the true file. |
| 661 | `obstacleToBoot` set `MayBeOutdated` only for a host that is gone. The fix of bug 321 has changed that, so play this one again. |
| 662 | `RunningFiles` leaves the firmware to QEMU, which writes it only at the resume. |
| 663 | `isNVRAM` and `isNamedForDomain` go by the name, and nothing asks whether another definition has the file. |
| 664 | `Conn.Undefine` lacks `DomainUndefineManagedSave`, and nothing holds a confirmed domain again after an abort. |
| 667 | `checkMayStartAgain` and `AdmitBoot` take the copy of local files for granted. |
| 669 | `keepRecord` keeps only VMs that Ferry boots. |

One lead may be of rank 1: memory that runs out on a destination after a copy is staged may get a resident VM killed.

## Earlier finds of rank 2 and 3

| Bugs | Subject |
| --- | --- |
| 532 | A private disk may arrive readable. |
| 539 to 545 | Restarts, reboots, evacuations and returns ignore spread, room, health or exclusions, or forget VMs. |
| 546, 549, 558 | Copies of local disks fill a drive, cannot boot, or pass a dry run and cannot move. |
| 553, 554, 559 | The move hook's contract and vCPUs' pins are broken. |
| 563, 564 | A called-off pause is reported as too short, and a guest that powers off beside a full disk is `lost`. |

## Fixes that are written, and not merged

These patches have not been through the gate. Delete each once it is merged.

- [Bugs 514 to 516, and 641](unmerged-514-to-516.patch).

Untried plans: for 509, raise a label's epoch when its domain is adopted or booted. For 510, refuse a file with both names in `Identify`, and check QEMU's locks in `removeHidden`.
