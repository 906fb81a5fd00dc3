# Bug 1235: a moved domain's memory lands on the wrong NUMA node

**Found by** an independent reading of Ferry against the kernel's source. With `cpuset.mems=0`, a process that filled itself had no page on node 1. Filled by `Pour`, it had 42% there.

**Cause.** The kernel places a page by the policy and the cgroup of the thread that faults it in, unless the memory has been bound with `mbind`. That thread is the agent's.
So a `numatune` of the mode `restrictive`, and mere pinning, had no effect on an arriving domain.

**Fix.** Each write to a QEMU's memory is made by a thread that prefers the nodes on which the vCPUs may both run and take memory. That costs two system calls for each write,
and nothing on a host with one node or for a domain that may use them all. Memory that QEMU has bound keeps its own policy.

| Option | Why not |
| --- | --- |
| Set the policy only for the threads of `Pour`. | Pages that arrive later can fill holes too. |
| `MPOL_BIND` | If the node were full, the kernel could kill a running VM in the agent's name. |
| `migrate_pages` after `Pour` | It copies up to half of the memory again. |

**What is left.** A domain whose vCPUs are on several nodes, with no `memnode`, gets its pages on any of those nodes.

**Test.** `TestFerrySuitsTheGuestsKernel` emulates two nodes, and confines a thread by its cgroup and by pinning. No real domain was tried on two nodes.
