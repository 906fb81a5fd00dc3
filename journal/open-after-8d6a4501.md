# Open finds of the reviews of 8d6a4501

None of these has a marked test yet. [The known issues](../docs/known-issues.md) have the earlier finds that lose data.

## New bugs

Independent reviews of libvirt's connector, the operator's tools and the core repeated each of these on 8d6a4501, beside a control. The gate showed the last, once. Rank 1 is lost data or a second copy.

| Bug | Rank | What happens |
| --- | --- | --- |
| 669 | 2 | A wipe or restore forgets a disconnected external VM, and gives its address away. |
| 674 | 2 | A drain over a path that flaps stayed at 46%, tried both destinations, and ended `partial`. `TestADrainFinishesOverAPathThatFlaps` showed it under load. The cause is not known. |

These causes are from reading the code.

| Bug | Cause |
| --- | --- |
| 669 | `keepRecord` keeps only VMs that Ferry boots. |

One lead may be of rank 1: memory that runs out on a destination after a copy is staged may get a resident VM killed.

## Earlier finds of rank 2 and 3

| Bugs | Subject |
| --- | --- |
| 532 | A private disk may arrive readable. |
| 539, 540, 542 to 545 | Restarts, reboots and returns ignore spread, room, health or exclusions, or forget VMs. |
| 546, 549, 558 | Copies of local disks fill a drive, cannot boot, or pass a dry run and cannot move. |
| 559 | vCPUs' pins are broken. |
| 563, 564 | A called-off pause is reported as too short, and a guest that powers off beside a full disk is `lost`. |
