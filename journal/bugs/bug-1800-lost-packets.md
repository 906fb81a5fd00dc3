# Bugs 1800 to 1803: packets lost on the operator's network

`TestADomainOnTheOperatorsNetworksLosesNoPacket` once lost one broadcast of 197 on a Linux bridge, and once a ping on QEMU 10. Twenty moves lost 309 pings and 16 broadcasts on Open vSwitch.

The search moved that test's guest there and back, with up to 3,000 numbered broadcasts or 1,500 pings a second, and noted when each lost one had been sent. It had five cores of a machine whose load average was about 100.

## Bug 1800: a discarded broadcast passes for delivered

**Cause.** Until the pause, the destination empties the new TAP, and strikes each frame that it reads from those which the guest will get. A frame that is not struck makes its redirected twin be dropped.
As QEMU loads a guest, it changes the size of the TAP's header between 10 and 12 bytes: a dozen times with two queues, and half as often with one. The inlet asks for the size and then reads, so it could misread a frame, and strike nothing.
The load begins before the word `Paused` arrives, so the two can overlap. A frame was lost in the same way if the kernel dropped it from a queue that QEMU had detached.

**Fix.** The inlet discards until QEMU has loaded the guest, and then forgets every frame that has passed so far. It also feeds decoys as it opens, so that the one frame which a waiting QEMU reads is never one of the pause.

**Cost.** A frame that reaches only the new port while QEMU loads the guest is now discarded, as those before the load always were. A port that has unstruck frames adds 1 ms to the pause.

**Test.** `TestABroadcastThatComesAsQEMULoadsTheGuestIsDeliveredOnce`, on real TAPs. Before the fix it failed two runs of five for the header, and five of five for the queue.

**It is not proved that this lost the gate's broadcast.** It is the only window that we found for broadcasts alone, and that port has the two queues. But the lab did not show it again in about 60 moves of the old code,
at 300 to 3,000 broadcasts a second, even with a late agent or a contended lock on the kernel's networks.

**Wrong guess.** The first suspect was the detached queue. Debian's QEMU 7.2 and 10 both detach it as they start, long before the pause.

## Bug 1801: a stream of broadcasts keeps the old copy for 30 s

A redirected broadcast that had overtaken its twin waited 200 ms, even if the twin came at once. The redirect ends only when no frame waits, so at 300 broadcasts a second four moves of ten kept the old copy for the full 30 s.
A frame now waits only until its twin has come. `TestAFrameWaitsOnlyUntilItsTwinHasCome` shows it.

## Bug 1802: Open vSwitch drops frames just after an address has moved

**State:** open, and not Ferry's.

Four moves of 30 lost 1, 4, 7 and 5 pings in a row, of 1,500 a second. In just those moves, `drop_action_of_pipeline` rose by 1, 4, 7 and 5 on the host without the client. So the frames had reached neither TAP.

Open vSwitch updates its cached flows some milliseconds after it has learned an address. It also learns from the counters of stale flows, and so can unlearn the new place: `mac_learning_moved` often rose by three in one move.
By its source, a frame is then dropped if it comes from the port on which its destination has been learned. That fits the ping that was lost on QEMU 10, whose logs were not kept.

| Option | |
| --- | --- |
| Teaching the destination's switch at the commit, by a frame from the guest to itself | Not built. One of the four losses was in the destination's own switch, which a head start would not keep from unlearning. A move that is given up after its commit would lose more. |
| A static entry on the old host's switch, while the redirect lasts | Not built. It does nothing for the destination's switch, its removal floods frames that could then come twice, and a crash leaves it behind. |
| Taking the guest's frames from the old host's uplink | Not built. They would have passed neither its VLAN's check nor its filter. |
| **No cached flows in the lab's switch** (`flow-limit=0`) | Chosen for the tests, which still allow no loss. It does nothing for an operator, so the known issues have a row. |

## Bug 1803: the lab's Open vSwitch overflows

It forwards in user space, and reads each port through a socket of 208 KiB. One move lost 202 pings in a row, a second before its pause, and the uplink's socket had counted 202 drops.
That fits the 309 pings and 16 broadcasts, which are in the ratio of their rates. The lab now enlarges those sockets.

## After

| Run | Lost or doubled |
| --- | --- |
| 40 moves on Open vSwitch, with 1,500 pings and 300 broadcasts a second | 0 |
| 25 moves on the Linux bridge, with 100 pings and 1,500 broadcasts a second | 0 |
| 24 moves that were given up in the pause and then made, with 500 pings and 50 broadcasts a second on each of four ports | 0 |

[The redirect's entry](../redirect.md#with-a-switch-that-loses-nothing) has the twenty moves.

## Seen only by reading

If libvirt runs an arriving guest just before the keeper's starter does, the starter stops it for a moment. QEMU then drops the one frame that was waiting for a full ring, if there is one.
