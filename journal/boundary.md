# What a host may say

Every field that a host fills in has a rule in its `.proto` file, and package `boundary` enforces the rules in one place. Every caller has a quota
of its own, and a leader yields only on evidence that lasts.

## The problem

[Permits](permits.md) kept a hostile host from taking VMs, but we had thought only about what it writes. A review at 4f10028 had one host lie in every field:

| The lie | Its effect | Its class |
| --- | --- | --- |
| `tenant_in` of NaN, or negative | Every drain stopped, or the host attracted 98 VMs instead of 2. | A number was used unchecked. |
| `phase_ns` of MaxInt64 | The planner never returned. | The same. |
| A profile of another host's VM | It replaced the true one. | An answer was not compared with its question. |
| A report of 85,000 rounds | All jobs hung, under three controllers in turn. | A write was retried though it could never succeed. |
| A padded old value | Each store member grew to 2 GiB in 8 s. | Bounds were for all callers together. |
| A rack with a host's name | It received that host's VMs. | Two kinds of name share one space. |
| No answer to the leader | The lead changed again and again. | One observation was taken for proof. |

## Rules

The rules are protovalidate's. A test walks every message that a host sends, and fails for a field that is not bounded. A move's report travels
as JSON, so it is checked by the types of its fields, and a field of a new type fails a test.

A refused answer counts as no answer. We considered repairing it instead, by clamping. But a host that does not answer is a case that every caller
already handles, and a repaired answer would be a new one. One clamp remains: tenants' traffic counts for no more than the host's link.

The fuzz test sets each number to an odd value, keeps whatever passes, and plans another host's drain beside the result. With the rules switched
off it hangs, as the review did. We guessed that bursts within the rules could still keep the simulator stepping for hours, and were wrong:
30 such VMs of 1 TiB took 0.16 s, and the slowest of 2,000 random cases took 0.09 s.

| Cost, on a busy 32-vCPU EPYC | |
| --- | --- |
| Checking the status of a host with 30 VMs | 112 µs, or 0.06 of a core at the 500 polls a second of 4,000 hosts |
| The binary | 58 MB before, and 69 MB with protovalidate's CEL |
| Each process, at its start | 0.7 MB more heap, and 4 MB more resident, most of it shared code |

Agents check nothing, so they never compile a rule. buf would fetch protovalidate's declarations from its registry, so a copy is in `tools/proto`.

## Quotas

A write enters Raft's log even if its condition fails, and members keep thousands of entries in memory. A limit on size alone would not do:
15,000 entries of 64 KiB are a gigabyte. Requiring the old value to be canonical would lock a host out of a record that another version wrote.
So the store first reads any condition over 2 KiB. Sixty padded writes made 60 entries before, and now make none.

## Names

The store refuses a rack with a host's name, and a host cannot join under a rack's name. Neither check can see a host that a wiped store has
forgotten. We considered an index of racks in the store, to refuse whichever comes second. After a wipe that would let the liar come first, and
lock the honest host out. So the host is let in, and the controller gives no VMs to the rack with its name.

## Yielding

A host now counts against the leader only if it failed in every round, and against the standby if it failed in any. The evidence must span three rounds and 2 s
if a job or a power-off check is waiting, and 20 s otherwise or if the hosts have lately come and gone. One host alone is believed once a day, which the ledger remembers.
The price is that a second true cut of the same single host, within a day, needs an operator.

Our first version asked for 3 s, and counted only jobs as a reason to hurry. The lab's cuts showed two faults in it. A power-off check waits without a job, and
gave up before the leader had yielded. And a drain lost about 8 of the 10 s for which it waits for a silent host. The leader now calls its silent hosts while the
standby does, and a check counts too.

In a model where each controller misses each host one time in five, one finding makes the leader yield, and lasting evidence never does in an hour. That model was too kind. It drew
each miss afresh, but a call goes over a TCP connection, which falls silent for seconds after a few losses in a row. A lab showed it, on an overloaded machine, with six hosts, a
drain under way, and a share of the agents' packets dropped at both controllers (`TestNoLeaderYieldsForLossThatBothControllersSuffer`):

| The leader yields on | Loss | Minutes | Yields |
| --- | --- | --- | --- |
| one finding | 30 to 50% | 3 | 3 |
| lasting evidence | 30 to 50% | 18 | 2 |
| lasting evidence, after 32 new connections | 40% | 13 | 0 |

A leader that is about to yield now opens 32 TCP connections at once to the silent hosts. If one succeeds, the path is lossy and not cut, and the evidence must span 20 s.
A true cut takes 250 ms longer to act on. Those counts are small, and a connection that stays stuck for 20 s can still cost a change of leader.

## A forgotten host's address

A controller believed a host that it had never heard, if the ledger gave it VMs, since dead hosts must not block every drain. So a liar with VMs of its own could
register a forgotten host's address. The controller now has the witnesses list their routes to such an address, and believes the host only if its VMs explain
them all. We considered recording each proof of an address in the ledger, which takes 4,000 more writes after a wipe, and comparing only the number of routes,
which a liar passes by advertising none.

One witness can still invent a forgotten host, and so hold up a drain. Requiring two witnesses would miss a true one when only one host has not rebooted,
and a wrong "safe to power off" is worse than a delay.

## A restore, when the other members start first

They served their own disks, and the restored member joined them and lost the backup. A restored disk now outranks all others, and a cluster that sees
one begins again from it. Without a limit, a member that failed to boot after a restore would undo weeks of work when it was repaired. So the rank lapses after an
hour, and the member then waits for an operator. Only waiting, from the start, was considered: but the operator has already said which records are wanted.
