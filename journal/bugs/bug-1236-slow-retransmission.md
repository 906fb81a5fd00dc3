# Bug 1236: a packet that is lost in a pause costs 200 ms

**Found by** an independent reading of Ferry against the kernel's source. At 2% loss on a busy machine, 2 of 180 pauses took 200 ms or more, and 12 of 180 with `TCP_RTO_MIN_US` refused.

**Causes.** That option came with Linux 6.15, which neither Debian 13, Ubuntu 24.04 nor RHEL 10 has. And the link that carries the handover never set it, on any kernel.

**Fix.** Both ends of a link now set the option. On an older kernel the agent attaches a small eBPF program to its own cgroup, which answers that option through `TCP_BPF_RTO_MIN`.
The program also bounds delayed acknowledgements, as the real option does. It ends with the agent, and no caller knows which of the two answers it.

| Option | Why not |
| --- | --- |
| Advise `rto_min` on the routes. | Few would follow it, and it also applies to the first pass, which switches hold back on purpose. |
| Have the agent change the routes. | They are the operator's. |
| A `sock_ops` program | It runs as a connection opens, but a channel changes its timeout when its passes turn hot. |
| An eBPF iterator over TCP sockets | Each change would walk every socket of the host. |

**What is left.** The kernel wants two ticks or more, so one that is built with `HZ=100` refuses 8 ms; the doctor then warns. `TCP_RTO_MAX_MS` has no older form,
so before 6.15 a connection recovers later from a long cut. The reflectors' side of a session gets no such program.

**Tests.** `TestFerrySuitsTheGuestsKernel` sees a connection's timeout fall on Linux 6.1. The gain under loss was not measured on an old kernel.
