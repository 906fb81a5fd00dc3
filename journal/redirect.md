# No lost packet on the operator's own network

The frames that reach a domain's old TAP follow it over a connection of the move, and go straight into its new TAP's queue.
The state of its filter's connections is sent while it is copied.

## The problem

An operator's trial lost 7 to 19 of 200 pings a second in each move on Open vSwitch, and `virsh migrate` 4 to 13. Only a tenant's network of Ferry's lost none,
and that has no security groups. Flooded frames also come twice: the new TAP is in its bridge for the whole copy, and keeps them for the guest.

## Options

Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| VXLAN from the old TAP's egress, as on a tenant's network | No process is in the path. | It needs UDP port 4789, which the operator may have ([bug 1233](bugs/bug-1233-the-operators-own-vxlan.md)), and a larger MTU. Any host could forge it. A tc filter outlives its agent, and libvirt owns the TAP's qdiscs. |
| Sending the frames into the old host's switch again | It is simple. | The switch learns that every sender is on the old host, and the frames pass the filters twice. |
| Holding frames in front of the TAP, as for Ferry's own guests | Nothing is swallowed. | QEMU chooses when to pause. |
| Packet sockets, QEMU's own descriptors of the TAPs, and TLS between the agents | It changes nothing in the kernel, so no fault leaves anything behind. It needs no eBPF. | The keeper copies every frame for the guest during the move, and the destination's agent for half a second after it. That cost was not measured. |

## What it took

- **The queue cannot be made longer.** The kernel deactivates a device while it changes `txqueuelen`, and drops frames meanwhile; that is from memory of its source, and was not measured. So the frames that a full queue
  drops in the pause come from the keeper's capture, and a guest is fed half a queue at a time.
- **A queue is full before it has `txqueuelen` frames.** The first rule asked for 1,000, and a test found 998: the ring frees its slots in batches.
- **Twins.** The destination discards what its port gets until QEMU has loaded the guest, and then keeps it. It drops a redirected frame whose digest has passed the new port in either direction.
  The digest ignores padding and an unfinished checksum. A frame that may be flooded waits 200 ms for its twin.
- **A capture lacks the tag of a VLAN,** which the kernel keeps beside the frame. On a TAP with several queues, redirected frames with a tag can change their order.
- **The end.** The first version ended after 500 ms in which the guest had got no frame. On a crowded machine that cut off frames which were waiting for a slow guest.
  The destination now also needs a mark from the source, and empty hands.

## Connections

One dump in the pause was considered, and would have added a walk of the kernel's whole table to it. The source instead sends a dump at the start, every 10 s after that, and each event.
An entry opens every stateful filter of its host, so the destination refuses those that name an address which it guards. Zones and NAT are left out, since their numbers are each host's own.

## Numbers

`TestTwentyMovesOnTheOperatorsNetworksBesideVirsh` has one emulated guest with four ports, and sends 1,000 pings and 50 broadcasts a second to each. It has run once, **before the fix of the end,**
on 18 cores with a load average of about 190. It failed. The agents' logs showed several redirects that had ended early, and the guest had the fault below. How much is left without those two is not known.

| 20 moves | Ferry: lost of 347,200 | virsh: lost of 176,200 | Ferry: broadcasts doubled | virsh: broadcasts doubled |
| --- | --- | --- | --- | --- |
| Linux bridge | 8,869 | 9,708 | 0 | 1,995 |
| Open vSwitch | 6,613 | 8,984 | 0 | 4,023 |
| Plugged by a manager | 7,304 | 8,067 | 0 | 3,963 |
| Filter | 6,490 | 7,720 | 0 | 3,933 |

At 200 pings a second, `TestADomainOnTheOperatorsNetworksLosesNoPacket` lost and doubled none of about 11,000 on each port, in six moves and two aborts.

**The test's guest discarded its own replies.** After a pause of 3 s, 2,473 pings over IPv4 went unanswered. The guest had counted every request, and 2,473 `OutErrors`: all replies
share one socket, whose buffer was full. With `napi_tx` off in the guest, the same story lost none of 29,600. The first guess was an ARP entry that had expired.

With `bridged: true`, the lab's judge counted no lost or doubled request of 30,584, in four moves at 2,000 a second. `TestNoFaultInItsRedirectLeavesABridgedDomainDeaf` has run once, on a crowded machine, and **failed**:
the guest answered again after each of eight faults, and nothing was doubled, but the abort after the source's agent was killed lost 403 requests. The guest ran, and was over a second behind, so its queue was probably full.

## With a spillway

[Bug 1741](bugs/bug-1740-three-failures-of-the-gate.md) made room in a slow guest's queue. Both tests then ran once more, on four cores of a machine whose load average was between 40 and 140.
`TestNoFaultInItsRedirectLeavesABridgedDomainDeaf` passed. The twenty moves **still fail,** on one port of four.

| 20 moves | Ferry: lost of 224,480 | virsh: lost of 104,944 | Ferry: broadcasts lost, doubled | virsh: broadcasts doubled |
| --- | --- | --- | --- | --- |
| Linux bridge | 0 | 2,373 | 0, 0 | 913 |
| Open vSwitch | 309 | 5,071 | 16, 0 | 2,194 |
| Plugged by a manager | 0 | 2,358 | 0, 0 | 2,187 |
| Filter | 0 | 2,370 | 0, 0 | 2,166 |

The likely cause is the lab's Open vSwitch, which forwards in user space and reads each port through a socket of 208 KiB. That holds about 280 small frames, and one move
had half a second of requests to answer at once. Its drops were not counted.

## With a switch that loses nothing

[Bugs 1800 to 1803](bugs/bug-1800-lost-packets.md) found the causes. The twenty moves then **passed,** in one run on five cores of a machine whose load average was about 80.
The test also repeats them with Open vSwitch's cache of flows on, as it is by default and as virsh has it. The switch's sockets are enlarged throughout.

| 20 moves | Ferry, no cache: lost of 183,245 | Ferry: lost of 181,171 | virsh: lost of 148,278 | virsh: broadcasts lost, doubled |
| --- | --- | --- | --- | --- |
| Linux bridge | 0 | 0 | 6,133 | 44, 1,411 |
| Open vSwitch | 0 | 7 | 6,148 | 36, 3,253 |
| Plugged by a manager | 0 | 0 | 5,708 | 37, 3,226 |
| Filter | 0 | 0 | 5,859 | 39, 3,219 |

Ferry lost and doubled no broadcast.

## A port that the guest does not read (bug 1563)

An independent review set one of a guest's interfaces down. Its frames filled their queue, the connection waited for that, and another port lost 75 and 82 pings, in two runs of two. The old copy also stayed for 30 s.
Now the connection never waits: each port keeps up to 64 MiB, and a port that makes no room for 10 s gets only what fits. Such a port still keeps the old copy for those 10 s. `TestADeafPortHoldsUpNoOther` shows it.

## A gateway's own entries (bug 1564)

The same review moved a guest with a stateful filter to the host that was also its NAT gateway. Its connections were reset, twice of twice, and even by a move that was cancelled: the source's entry had replaced the one that translates them.
An entry with NAT or a mark now stays. `TestAHostKeepsAnEntryThatItTranslates` shows it.

## Open

- Open vSwitch [drops a few frames itself](bugs/bug-1800-lost-packets.md) after some moves.
- Without vhost-net, the new QEMU reads one frame before the agent can discard it. It is usually the host's own, but a flooded one comes twice.
- A frame that its sender repeats exactly can pass for a twin, in the moment in which the switch changes its way.
- vhost-net was not tried with a real guest, because the machine has none.
