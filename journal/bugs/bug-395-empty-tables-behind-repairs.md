# Bug 395: rebooted hosts waited behind repairs

**Fixed.** A reflector has one queue for empty tables, and another for tables that need only a repair.

**How we knew.** In the first whole run of `patch-night`, on modelled hosts, five racks came back 30 to 55 s later than the other 94, and the judge failed about 2,400 routes on the way to them.
Those racks had rebooted in the minute after a reflector's restart.

**The cause.** All 4,000 endpoints compare their tables with a reflector that has restarted. About 90 VMs were moving each second, so we infer that each comparison was outdated before it arrived, and
differed in more than the ten buckets that need no turn. The reflector's log shows peers that still waited after 90 s. That did them no harm, because the other reflector served them. But an empty table
asks only one reflector, and it waited in the same queue.

| Option | Result |
| --- | --- |
| Compare again when the turn comes | Considered. The second comparison races with the moves as the first did. |
| Let an empty table ask both reflectors after a while | Considered. It doubles the bytes of a cold start, just when the reflectors are behind. |
| **A queue for each kind** | Chosen. The reflector's window already shares its link among any number of downloads. |

The needless repairs remain. They use only the share of the link that new routes leave.
