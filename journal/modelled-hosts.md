# Modelled hosts

A modelled host runs the real agent, over keepers, pages, links and a kernel that are only numbers. So one machine can play 4,000 hosts, and the model cannot drift from the agent's protocols.

## The problem

[Ten racks stall the controller](bugs/bug-179-ten-racks-stall.md), and no test could show that. The simulation has ten hosts and charges no time for computing. The lab's extra endpoints have no agent.
Real agents would need about 180 GB before their first VM.

## Options

| Option | Result |
| --- | --- |
| A second, light implementation of the agent's API | The review that found the bug wrote one: 4,000 hosts in 1.8 GB. It had no handover, stop rule or reflector, and every change to a protocol would have to be made twice. |
| A third copy engine that counts bytes | Considered. It would repeat the loop that follows grants, turns and the stop rule, which is what the controller sees. |
| **The real agent, with four interfaces under it** | Chosen. The fault matrix's stories passed on it unchanged (12 of them were played). A new method on one of the interfaces fails to compile until the model has it. |
| A network namespace for each host | Considered. The lab would hold thousands of namespaces open, and every socket of an agent would have to be made in the right one. |
| **A namespace and a process for each rack** | Chosen. A blackhole route silences one host. Rules ahead of the local table cut two neighbours apart. |

A link is two numbers in shared memory: when its queue will be empty, and when it will be empty of hot pages. A pass adds 20 ms of its rate to each link on its path, and sleeps until the last has carried that.
A VM's dirty pages come from a formula, which a test holds to within an eighth of the stand-in's real writers.

## What it costs

These are single runs of `ten-racks.yaml`, on 32 cores that were busy with other work.

| Tables of routes | Until the first step | The whole lab's memory by then |
| --- | --- | --- |
| Each host fills its own | 122 s | 28 GiB |
| A rack's hosts share one, and copy a chunk when they change it | 41, 44 and 53 s | 18 to 19 GiB |

A stalled drain took the second to 30 GiB. An idle rack of 40 hosts took 0.04 cores.
A host whose agent restarts gets a whole table of its own.

## What failed

- **Recording every route.** Ten racks' moves make 48 million installs. The judge now gets whole tables from 17 hosts, and from each rack the last host to get each route.
- **Fourteen small labs on three cores.** All failed, because their stores starved. Modelled hosts make the hosts cheap, and not the control plane.

## Its error

`scenarios/small-slice.yaml` was played with and without `--modelled`, alternately, with seeds 1 to 3, on three cores of a busy machine. Its wire bound is 24.7 s.

| | Real agents | Modelled | Error |
| --- | --- | --- | --- |
| The drain's time | 34.4, 32.6, 32.6 s | 27.1, 27.1, 27.5 s | **16 to 21% too short** |
| The controller's estimate | 27.5, 27.2, 27.4 s | 27.1 s in each | under 2% |
| On the wire | 1,613, 1,635, 1,605 MiB | 1,573, 1,571, 1,589 MiB | 1 to 4% too little |
| Median convergence | 17, 14, 17 ms | 7, 6, 5 ms | 8 to 12 ms too short |

So the model has the right bytes, and links that are too good. Its uplink carried 61 MB/s throughout, while the real one's rate varied between 37 and 61. The model has no TCP, no clients and no cost in CPU for a page.

`scenarios/rack-slice.yaml` was played alternately too, on a 32-vCPU EPYC machine that ran nothing else: real agents at 927488ac, and modelled ones at bfb7e05c. Its wire bound is 27.8 s.

| | Real agents | Modelled | Error of the median |
| --- | --- | --- | --- |
| The drain's time | 46.0, 37.8, 39.0 s | 30.6, 30.5, 43.3 s | **22% too short** |
| The controller's estimate | 29.8, 29.7, 29.9 s | 29.5 s in each | 1% |
| On the wire | 46.6, 45.1, 45.8 GiB | 43.9, 44.0, 43.9 GiB | 4% too little |
| Median convergence | 80, 67, 68 ms | 24, 25, 27 ms | **43 ms too short** |

The machine stalled for seconds just after the third modelled run, which may explain its 43.3 s. That was not shown.

Our first slice had 31 VMs and an uplink of 2 Gb/s, and did not fit the cores, which the probers and the kernel kept full. Real agents then moved 8, 13 and 14 VMs by the deadline of 80 s, and modelled hosts moved all in 24 s.
A modelled time is therefore a lower bound, for hosts that can fill their links.

## 16,000 hosts

`scenarios/twenty-racks.yaml` was played once at 640d4e8c, on an idle machine with 32 vCPUs and 128 GiB. **It moved nothing.** The fleet took 277 s to start, the idle lab then used about 22 cores,
and the lead changed hands four times. The order for 24,000 VMs was refused in 6 s, because one job's record cannot hold so many. The file now gives two orders.
