# Bug 380: racks that fail together are pardoned

Fixed. Failures are put down to the controller only if they are spread over the fleet, and a crash never is.

An independent review had two racks of 28 hosts lose power together every 8 s. Neither was ever on probation, both were given VMs, and two VMs died there.
[The rule](../sick-hosts.md) pardoned any failure that over 50 hosts had at once, on the guess that no fault is larger than one rack.

| Option | Why not, or why |
| --- | --- |
| Pardon only if over half of the fleet fails | A controller that stalls for a second misses at most 500 of 4,000 hosts. All would be on probation. Only considered. |
| Raise the 50 to the size of a pod | That stall would then not be pardoned either. Only considered. |
| **Look at where the failures are** | A controller's trouble strikes hosts of any rack, and a power feed or a switch strikes a few racks. |

An agent that has restarted proves that the fault was its host's. A cut of over 20 racks, or of over half of them, is still taken for the controller's.

`TestRacksThatFailTogetherAreNotPardoned` covers it.
