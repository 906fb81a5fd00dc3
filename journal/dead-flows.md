# Dead flows

**Decision.** When one of a move's TCP connections stops being answered, the source dials again from another port, and both hosts
carry the same TLS session on over the new connection. The bytes that were on their way come out of the old socket's queues, so a healthy connection copies nothing extra.

**The problem** (bug 1250). A switch gives each flow one of several equal paths. When one of those died under a prepared copy, the drain sent nothing
for 14 s, blamed the destination, and copied the whole VM to another host: 23 s, where the estimate was 0.1 s. A dead SYN failed a whole attempt after 2 s.

| Option | Consequence |
| --- | --- |
| Abort the attempt soon, and reuse the spare | Only considered. Both hosts then hash the whole memory, and a domain starts another QEMU. A link that dies in the pause still needs the store. |
| Let each engine open a channel again | Only considered. Pages, disks, QEMU's stream, frames and the link would each need their own acknowledgements. |
| Keep a copy of what was sent until the other host confirms it | Only considered. That is one more copy of every page, and a new framing that older agents lack. |
| MPTCP | Only considered. It needs endpoints to be set up on each host, and ignores options that the windows depend on. |
| **Read the old socket's queues back** | Chosen. `TCP_REPAIR` with `MSG_PEEK` gives all that is not acknowledged. It needs `CAP_NET_ADMIN`, which an agent has. |

With that, the prepared drain above took under 1 s, and sent nothing twice. With all four of a move's connections killed half way, its link among them, one attempt took 9.6 s
of an estimated 8.5. Those were stand-ins: domains and local disks use the same connections, and were not tried with a dead flow.

## What the order of the steps is for

- The old socket gets a filter that drops every packet before its queues are read. The path may only have been slow, and a byte that this end
  acknowledged after its last read would be in neither queue.
- The old socket stays open for 5 s. Closed at once, it would answer a retransmission with a reset, which empties the other end's queue.
- Each end begins with its position in the stream, and the reader drops what it has had. An exchange of positions would send less, but leaves a state in which a
  connection has no socket, and deadlines would have to work there too.
- Nothing changes until the other host has agreed. A cut therefore leaves the connection alone, and so does an agent of 0.2.0, which takes the greeting for a link's.
- A host that has closed the connection says so, and the other then reads its end. An independent review killed a path just as the destination hung up
  on a fill's connection: the source waited for the lost FIN, and the attempt was aborted after 15 s.

A mistake here cannot give a wrong page: TLS and the records fail on a missing or repeated byte, and the attempt is then retried as before.

## Noticing

Only the dialling end watches, five times a second. It looks for TCP's own retransmissions and probes, which a frozen host's kernel still answers.
Keepalives try an idle connection once a second, so a prepared copy is mended before its drain begins. A link is replaced after 0.2 to 0.4 s,
inside its heartbeats' 1.5 s, and a channel after 0.6 to 0.8 s. A switch that starves the first pass on purpose looks like a dead path, so that wait doubles with each replacement.

A new connection gets a rival from another port every 200 ms (`network/hedge`), and one between daemons every 500 ms.

**Left as it was.** An open connection between daemons is still replaced only when its ping fails, after 5 s. A new channel is not tried against the guests' cores.
