# Modelled hosts

A modelled host runs the real agent, over keepers, pages, links and a kernel that are only numbers. So one machine can play 4,000 hosts, and the model cannot drift from the agent's protocols.

## The problem

[Ten racks stall the controller](bug-179-ten-racks-stall.md), and no test could show that. The simulation has ten hosts and charges no time for computing. The lab's extra endpoints have no agent.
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
A host whose agent restarts gets a whole table of its own. We expected 16,000 hosts to fit, but have not run them: they would need about 80 GiB.

## What failed

- **Recording every route.** Ten racks' moves make 48 million installs. The judge now gets whole tables from 17 hosts, and from each rack the last host to get each route.
- **Fourteen small labs on three cores.** All failed, because their stores starved. Modelled hosts make the hosts cheap, and not the control plane.

## Its error

The model charges no CPU for pages. On three cores that other work had starved, real agents moved 8, 13 and 14 of the 31 VMs in `scenarios/small-slice.yaml` by its deadline of 80 s.
Modelled hosts, in alternating runs, moved them all in 24 s. So the model stands for hosts that have the cores to fill their links.
