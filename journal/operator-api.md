# The operator's API: orders that can be repeated

**Decision.** Every API call can safely be repeated, because the caller chooses each job's id and the job lives in the
controller. A client therefore survives a closed terminal or a failed controller by finding the leader and asking again.

**The problem.** A drain takes twenty minutes. In that time a terminal closes, a controller dies and a script is run
twice. Operators of other systems report jobs that cannot be found again, cancelled or explained, and progress that runs
backwards. Losing one controller may break no promise, so the client must survive that too.

## One rule: every call may be repeated

An order carries an id that the caller chooses, and the job belongs to the controller. The client then needs one loop
for every call: find the leader, ask, and on any doubt find it and ask again. The command line, the lab and the page
all go through it.

**Telling a frozen leader from a slow call.** Booting 120 VMs can take longer than any timeout that would be quick
enough for a failover, and heartbeats would help only streams. So while a call is out, the client asks the *other*
controllers ten times a second whether they lead, and gives the call up when one does. With the leader stopped by
SIGSTOP, `ferry vm list` took 1.47 to 1.57 s in five runs, against 0.05 to 0.07 s without the fault (a busy machine,
load 67). Almost all of that time is the election. A drain of ten VMs whose leader was frozen in its third second
took 8.6 s against an estimate of 7.5 s, in the same terminal, with no error.

**States are strings, not enums.** With enums curl would show `OUTCOME_IN_DOUBT` where the command and the logs say
`in-doubt`. The price is that the compiler does not check them.

## Several racks in turn

The first design (3fd9165) had the client submit one job for each rack, each waiting on the id of the one before.
Reading it against the planner showed three faults before it ever ran. The first drain is planned before the second is
known, so it sends VMs to the next rack and promises a time that it cannot keep. A client that dies half way leaves half
a chain. And a waiting job is a new state for cancel, restore and the page to know of.

Now one order names all the racks, in its field `then`. The first plan sends no VM to the later racks, and the next order is a pure
function of the finished job, so the controller and an attached client may both submit it.

## What exit code 0 means for a drain

*Drained* and *safe to power off* are separate answers, and exit code 0 at first meant only the former. That was [bug 42](bugs/bug-42-exit-code-of-a-drain.md):
0 now means both, and 4 means drained but not safe. A drain whose rack has filled again exits 1.

## What using it showed

Running the maintenance by hand found no crash, but five answers that were wrong because a call was *too* repeatable, or a
report was too favourable:

| typed | it said | now |
| --- | --- | --- |
| `ferry vm delete x`, where x is a group or a typing error | "deleted", having deleted nothing | the name must exist, and a group is expanded |
| `ferry recover` of a healthy VM | "recovered", with a warning of lost writes | "not in doubt" |
| the same `ferry drain r0` in a second terminal | a second job, "0KiB in about 1.3ms" | it follows the first |
| `ferry vm create` on a frozen host | an error, and a VM listed as lost | refused before anything is written |
| a drain with an attempt that was taken back | only the pause of the attempt that committed | the longest pause of any attempt |

## At full size

With 4,000 endpoints and 120,000 VMs, we timed each command twice, on a machine at load 130. Listing every VM took 2.1 to
3.1 s, one group 0.1 to 0.3 s, the hosts 0.1 s, `host check` 0.2 s, saving the page 0.1 s, a scrape of the leader 0.14 s.
Completing or correcting a VM's name takes 1.2 to 1.9 s, because it fetches every name; that is the one to improve.

## The page

The web page is one HTML file with no build step, which reads the public API by GET. Saving it is therefore only a matter of
putting the answers inside, and the lab's file is the same code. Mutual TLS is awkward in a browser, and a lab's
controllers are in another namespace, so `ferry page` passes GETs through loopback: the API takes GET only for calls
without side effects, which makes that proxy read-only by construction. A row for each of 1,200 moves would be a quarter
of a pixel high; packed into rows by source host, the moves fit one screen, and show which host is behind.
