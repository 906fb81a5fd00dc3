# A guest's TAP

**Decision.** QEMU gets a TAP of its own, which eBPF joins to the VM's port, so a running guest's frames pass through no process of Ferry's. Before a pause,
new frames are held in the port, and the guest runs on until it has taken the earlier ones.

## The problem

A stopped QEMU still reads from its TAP, and what it reads is lost with the source's copy. So the keeper used to [relay every frame](qemu.md#the-frame-that-qemu-holds).
That ruled out vhost-net, offloads and several queues. It was also wrong: the relay had to guess whether a stopping QEMU had dropped a frame, and send a copy if so.
In an overloaded run of `TestFaultsWithLinuxGuests`, a guest got a write twice.

## Options

| Option | Result |
| --- | --- |
| Keep the relay, and guess better | Considered. The guess had been mended once already, and the relay's cost would stay. |
| Give QEMU the port itself, and stop it at once | Considered. QEMU keeps one frame when the guest's ring is full, and vhost-net a batch, and neither says so. |
| **Two TAPs, and let the guest drain the inner one before it is stopped** | Built. A frame is in the port or in the guest's memory, and is never copied. |

An empty TAP does not prove that the guest has its frames, because the reader may be keeping some. But a reader that keeps frames reads no more. So once the TAP is empty, each queue
is sent a marker, and the pause begins when all markers have been read. The price is that the silence begins a little before the pause, and that a guest which takes no frames delays its move by 3 s.

## Offloads let a guest forge

We had taken offloads for a matter of speed alone. But a guest says where a frame's checksum goes, and its data decides the value, and a device writes it after the forwarder's checks.
In a test, a guest's UDP source port passed as 7 and arrived as 61,397. In the same way it could have sent a DHCP reply.

| Option | Result |
| --- | --- |
| Read the checksum's place in the forwarder | Considered. That needs the kernel's BTF in every agent, and a helper that is only for GPL programs. |
| Infer it, since `bpf_skb_change_tail` refuses to cut a checksum off | Tried. Older kernels' source says so, but Linux 7.3 made the cut, and all TCP stopped. |
| Offer no offloads for sending, and drop frames that use them | Considered. The guest would then cut up all its own traffic. |
| Send the frames of QEMU's TAP across a link without offloads first | Built ("guesttap: write a guest's checksums before the forwarder judges its frames"). The kernel writes the checksum there, and the forwarder sees the final bytes. But libvirt's guests and attached interfaces could still forge. |
| **Have the forwarder send such frames across that link, from any port** | Built. It costs one more pass through the kernel's queue of received frames. |

A frame that has yet to be cut up skips that step. We rely on the kernel to check the place of its checksum as it cuts it up. A test shows that on Linux 6.12 and 7.3, and we have tried no older
kernel.

## Speed

`sudo make bench-network` runs iperf3 between two TAPs on two hosts, alternately through Ferry and through a Linux bridge with VXLAN. A pair of threads stands in for vhost-net at each TAP,
and the links have no limit. Each of Ferry's flows then goes through ten moves, and the bytes and packets that were sent must equal those that came.

| Gb/s in each round, on Intel vCPUs | The bridge | Ferry | Ferry, while moving | Ferry's share of the bridge (90% wanted) |
| --- | --- | --- | --- | --- |
| One core, at real-time priority | 7.7, 7.7, 7.8 | 7.6, 7.4, 7.5 | 6.4, 6.4, 6.4 | 96% |
| Four cores that other work was using | 6.0, 7.5, 8.6, 6.3, 6.1 | 7.7, 7.2, 6.4, 5.2, 9.2 | 5.0, 5.6, 4.5, 2.0, 4.8 | 114%, which is noise |
| The same, before the link for checksums | 5.6, 5.8, 6.1 | 4.3, 5.2, 5.3 | 2.2, 3.1, 3.2 | 91% |

No packet was lost in those 110 moves. The first row compares the whole cost of a byte, most of which is copying that both contenders do.

## Under KVM

`TestAGuestOnVhostNetLosesNothingThroughMoves` runs on the emulated Debian hosts, with Linux 6.12. A guest with two queues receives iperf3's flow and a hashed stream through six moves.
The guest only reads the pages that vhost-net fills, so the source's check of its whole memory would fail if those writes were not tracked. The hosts are emulated, so we do not know what stopping and starting
vhost-net adds to a pause.

## An upgrade

We booted a guest under commit 0155c0d, replaced every daemon while its old keeper ran on, and moved it three times. All 19,000 pings were answered once. That was one run, by hand.
A VM's record says which NIC it has, and `TestAGuestWithAFullRingGetsEveryFrameOnce` covers both.

## A loss that was not the network's

With four cores shared by two labs and five emulated hosts, two of 19 cases of `TestFaultsWithLinuxGuests` lost requests. The forwarders had dropped none. Each guest had fallen over 5 s behind, and the loss began when
about 5,400 requests were waiting, which is about what its own socket holds. The lab's guest then answered only 64 requests for each write to its disk.
