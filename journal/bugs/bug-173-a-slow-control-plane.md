# Bug 173: a control plane that is short of CPU loses its leader for good

Fixed. A leader asks for a lease that fits how long its renewals take, and the store and the controllers have the agents' priority.

## The problem

An independent review gave the store and the controllers one core, with 30 busy loops on it. `ferry drain` exited 1 with "found no leading controller" while its job was open.
CI had failed in the same way. The lease was a fixed 1.5 s. A leader lost it, was elected again, began to read everything, and lost it again.

## The changes

1. **Each heartbeat states its lease,** and a rival waits for that long. It is four times the second slowest of the last 120 renewals, between 1.5 and 15 s. The slowest is left out,
   or one outage of the store would slow the replacement of a dead leader for half a minute. While a heartbeat with a shorter lease is unconfirmed, the leader keeps to the earlier expiry.
   The lease now counts from the sending of the election's write; it counted from the answer, so two controllers could briefly both lead.
2. **Heartbeats have their own connections,** and do not queue behind the lists that a takeover reads.
3. **A call asks a second member later when the store is slow.** After a fixed 50 ms, every call to a slow store went to all members, and every write entered Raft's log three times.
4. **A command that follows a job waits for a leader until the job's deadline,** and 15 s more. It gave up after 15 s.
5. **The store and the controllers run at nice -10,** as agents and reflectors did. Their units have no capabilities, so systemd sets that for them.

A controller of 85a756e2 ignores the stated lease. During an upgrade it can depose a slow leader after 1.5 s, whose next heartbeat or write then fails. Writes are fenced in any case.

## Measured

A drain of 32 stand-ins of 16 MiB, whose wire bound is 8.6 s, with a deadline of 120 s and those 30 busy loops. Other work loaded the machine too, so the times are rough. The runs alternated.

| Code | Runs |
| --- | --- |
| 85a756e2 | No leader, 3 of 3. |
| 1, 2 and 4 | No leader within the 15 s for which a new order waits, twice. Once it kept its lead, and moved 5 VMs. |
| 1 to 4 | The job ran to its deadline 3 times of 3, with 0, 0 and 1 lost terms. It moved 6, 3 and 6 VMs. |
| 1, 2, 4 and 5 | Drained in 11, 46 and 24 s, with no lost term. |
| All | Drained in 16, 14 and 10 s, with no lost term. |

So the priority is what finishes this drain, and the lease is what keeps a leader when priority cannot help. We had guessed that the lease alone would do. With a thirty-fifth of a core for each
daemon it does not, and most attempts were then cancelled as slow to begin.

## Not built

A term that is only suspended when its lease lapses, and goes on if nobody else was elected, would save the reading after a lapse. Every loop of a term would have to obey the suspension.

## Tests

`TestASlowStoreKeepsOneLeaderAndAFastOneSoonReplacesIt`, on a virtual clock, and `TestAJobIsFollowedWithoutALeaderUntilItsDeadline`.
