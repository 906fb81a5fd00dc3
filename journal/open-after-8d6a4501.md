# Open finds of the reviews of 8d6a4501

None of these has a marked test yet. [The known issues](../docs/known-issues.md) have the earlier finds that lose data.

## New bugs

Independent reviews of libvirt's connector, the operator's tools and the core repeated each of these on 8d6a4501, beside a control. Rank 1 is lost data or a second copy.

| Bug | Rank | What happens |
| --- | --- | --- |
| 669 | 2 | A wipe or restore forgets a disconnected external VM, and gives its address away. |

Independent reviews of this round's fixes found these. Nobody has tried to fix them.

| Bug | Rank | What happens |
| --- | --- | --- |
| 694 | 1 | An evacuation boots an old image if the share refused writes, the agent was down, and the operator then pivoted to another image. QEMU ignores a failed write to the log of images, so its mark stays last. This is the rest of bug 321. |
| 695 | 2 | The log of images stays on a share that the domain's disks have left. If that share stalls, a move freezes the guest for the whole stall. If it refuses writes, the domain cannot start. |
| 696 | 2 | A prepared drain moves VMs to a host whose tunnel has since become impossible to mend. |

These causes are from reading the code.

| Bug | Cause |
| --- | --- |
| 669 | `keepRecord` keeps only VMs that Ferry boots. |

## Earlier finds of rank 2 and 3

| Bugs | Subject |
| --- | --- |
| 539 | A drain restarts the next VM of a spread group while the last one is still booting, so all can be down at once. |
| the rest of 558 | A dry run does not count the time to read the bitmap of a domain's disk of several TiB. |
| 559 | vCPUs' pins are broken. |
| 563 | A called-off pause is reported as too short. |
