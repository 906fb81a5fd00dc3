# Bug 923 (K67): a drain makes a shallow buffer drop tenants' packets

**Open.** [The entry on plain switches](../plain-switches.md) foresaw it, and an independent review noted that nobody had tried it.

**How it showed.** Four VMs of 192 MiB drained from links of 10 Gb/s through an uplink of 1 Gb/s with one queue, which we replaced by a `bfifo`. Their clients sent 2,000 requests of 1,400 bytes a second.

| The queue holds | Requests lost, of about 50,000 | The drain, s |
| --- | --- | --- |
| The lab's 30,000 packets | 0 and 0 | 8.0 and 7.5 |
| 4 ms | 0 | 7.7 |
| 1 ms | 67, some of them outside any move | 7.9 |
| 1 ms, with the try below | 0 and 1 | 9.2 and 9.6 |

**Cause.** A channel's window closes by delay, and aims at a queue of 1 ms. A smaller buffer is full before that, and TCP then keeps it full.

**What we tried.** After its first retransmission, a channel set `SO_MAX_PACING_RATE` to 0.7 of its share, in `adjustWindow`. That nearly ended the loss, and cost a fifth more time.
We did not keep it. By reading, any retransmission sets it off, also on a switch with priorities, where no tenant suffers. It also slows hot passes below the rate by which their moves were admitted.

**A second try** counted only real losses, which are retransmissions that no D-SACK shows to be needless, and kept that state for the whole host. The drain was the same, with a buffer of 1 ms and 50,000 to 62,000 requests.
The machine's load was 140 to 170, so the times are rough. The designs ran alternately.

| While losses go on | Requests lost | The drain, s |
| --- | --- | --- |
| Nothing changes | 28, 30, 51 | 9.5, 10.0, 9.6 |
| The windows aim at half the queue, up to three times | 5, 17, 4 | 10.2, 10.8, 10.1 |
| First passes are paced at 0.7 of their shares | 1, 2, 2 | 10.6, 9.9, 10.2 |
| Both | 0 | 11.0 |

The windows alone do not end the loss, probably because all channels' least windows together exceed such a buffer. Pacing nearly does, for about a twentieth more time.
It is not merged, and is kept as [a patch](../shallow-buffers-pacing.patch). A cut or a faulty cable would set it off too, no admission counts on the lower rate, and it has not been run against the fault tests.

**Left to try.** End the pacing if it does not end the losses, and have admission count on its rate.

**Test.** `TestWindowsFitIntoAShallowBuffer` is marked. It checks the rule, and sends no packet.
