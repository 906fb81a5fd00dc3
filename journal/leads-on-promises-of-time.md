# Leads on the promises of time

Several late routes, slowdowns and lost requests had been put down to a busy machine without proof. We played some again, and found bugs [920](bugs/bug-920-frames-from-before-the-move.md),
[921](bugs/bug-921-too-late-without-compression.md), [922](bugs/bug-922-profiles-of-a-crowded-host.md) and [923](bugs/bug-923-shallow-buffers.md).

Every run had four cores of a machine whose load was 100 to 230, and other work used those cores at times. So a run that kept a promise counts, and a late one proves little. Each row is one run, unless it says otherwise.

## A few hot VMs among quiet ones break `max_slowdown`

A stand-in counts its lost writes and its stalls separately. The hot VMs had policies of 0.1 and 0.2, and wrote about as fast as their links of 500 Mb/s carry.

| | Stalled for at most | Lost at most |
| --- | --- | --- |
| Two hot and four quiet VMs, twice | 0.09 and 0.18 | 0.12 and 0.19 in half a second. The judge passed both runs. |
| Four hot and eight quiet VMs, with the cores 93% busy | 0.02 and 0.17 | 0.67 and 0.67 in a second |

The throttle kept both policies. In the second row all four VMs lost their writes at the same times, while none was stalled, and two of them after their own moves had ended. So they were waiting for cores.
The lab and Ferry's daemons took 56% of those, and an agent has ten times a VM's weight. **A host with no idle core can therefore slow its VMs beyond their policy while it copies.**
No fix was tried. One would be to give a copying agent a VM's weight, as a preparation does, at a cost to its pauses.

## Played again, and not repeated

| Entry | Run | Result |
| --- | --- | --- |
| The rest of [392](bugs/bug-392-a-pace-from-downloads.md) | 560 modelled hosts, reflectors slowed to 10 Mb/s, and 30 moves | The worst route took 308 ms, against 880 to 960 before that fix. |
| K61 | 280 modelled hosts and 163 moves, while a rack was cut off for 3 s of every 7 | The worst route that no cut excused took 109 ms. The rack caught up within 384 ms of each cut's end. |
| The rest of [68](bugs/bug-68-busy-vm-falls-behind.md), with no VM ever given a lane | A VM of 512 MiB moves there and back over 4 Gb/s, under 20,000 requests a second | None lost. The longest wait was 15 ms, and 4 ms with no move. |
| | The same, asking for 45,000, of which the clients sent about 34,000 | None lost. The longest wait was 10 ms, and 35 ms with no move. |
| K64 | A domain moves twelve times under 6,000 requests a second | None of 297,227 lost. |

Bug 68's own case, of 45,000 a second and 10 Gb/s, needs more cores, so it is not ruled out. Bug 920 fits K64's single lost request, but not its 17, 74 or 728.

## Not played

- K47's moves in doubt, and K48's large drains. [Bug 791](bugs/bug-791-a-starved-source.md) and bug 922 are two causes of such aborts and missed deadlines, and are not shown to be all.
- K58, K59, K62, K63 and the rest of [226](bugs/bug-226-idle-stand-in-waits-for-one-cpu.md), which need a quiet machine.
