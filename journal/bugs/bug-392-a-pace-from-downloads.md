# Bug 392: a reflector takes its pace from old downloads

Fixed. Only sweeps now count towards the largest writes that a reflector remembers.

An independent review slowed the reflectors' links to 10 Mbit/s, just after 560 endpoints had downloaded their tables, and drained 30 VMs. The worst route took 1.1 to 2.3 s, against 0.22 to 0.38 s in 85a756e2.

A reflector remembers its largest writes, because small ones understate a link that is limited by packets. It forgets them once a small write takes three times as long.
But a piece of a table is 200 times the size of a route, so the link could become that much slower unnoticed.

| Taken out, one run each | Pace, moves a second | Worst route |
| --- | --- | --- |
| Nothing | 2,673 | 1,590 ms |
| The datagrams that bypass TCP | 2,456 | 2,013 ms |
| The window's allowance for the round trip | 2,443 | 1,295 ms |
| The memory of large writes | 13 to 35 | 495 ms |

With the fix, three runs gave 279, 292 and 293 ms, and one of 85a756e2 beside them 575 ms. The machine was busy in all of these runs.

`TestEarlierDownloadsDoNotHideThatTheLinkHasSlowed` covers it.
