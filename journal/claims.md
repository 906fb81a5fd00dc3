# Claims

**The problem.** Three rounds of guards against a second copy each left a narrower bug. The door allowed a start unless a record proved it wrong.
It passed any start while the agent or the store was down, never saw a client that came by TCP, knew a domain only by its name and UUID, and left a move's destination to the hook, which had no marker yet.

**The design.** `claim.Decide` is a pure function of what the host's files and the ledger say, and the hook asks it at `prepare`. The door no longer judges starts.

| The host's files say | The start |
| --- | --- |
| held | goes on, unless a current record gives the domain to another host |
| moving, or unconfirmed since the host's boot | is refused, as before |
| lent, expected, or nothing | needs the leader's leave, unless the domain is not the fleet's |

The files are those that the last release wrote, so an upgraded host holds its claims at once. A boot still ends the confirmation: the host cannot know whether it was fenced meanwhile.

| Question | Chosen | Only considered |
| --- | --- | --- |
| Where is the rule asked? | In the hook. It gets the very definition, so the door's parsers for saved memory, snapshots and hand-written XML are gone. | In both, which would spare libvirt's lock but write the rule twice. |
| How does a host know the fleet's domains while Ferry is down? | It copies an index of hashed keys from the ledger, in 256 shards, and reads only the shards whose digests have changed. | A watch, which would send every agent the whole list after each restart of the store. Remembering only the host's own definitions, which misses `virsh create`. Refusing every unknown domain, which stops ordinary work. |
| Where is a loan kept? | In the ledger, before the start goes on, and as a note on the lender. | In the hosts' reports alone. A new leader has none from a silent host. |
| What is the same VM? | A shared UUID, or a shared writable disk. A name that may mean another disk elsewhere counts only with the domain's name. | The MAC, which isolated networks repeat. The inode, which needs a `stat` on a share that may have stalled. |
| What of `virsh migrate`? | It is a handover, so the destination needs no leave. The source's `stopped` hook sees the job in the status file, and gives the claim up. | Having the leader notice the copy, which leaves seconds, and fails if the destination's agent is down. |

**A wrong guess.** A loan first reused the hold of an evacuation. On paper that already failed twice: the agent would make a refused start once the borrower had stopped, and `--adopt-all` would never release a domain that a manager had made again on the same disk.

## What it costs

- Every start of any domain runs the program, about 80 ms, and reads the index's head and one record. It waits a second if the store is down.
- libvirt holds a domain's lock while its hook waits, so a refusal holds up `virsh list` on that host for 7 to 15 s.
- Each host with libvirt reads the head every 3 s or more, and takes at most 2 KiB/s. By calculation the index of 100,000 domains has about 10 MB, so a new host of such a fleet needs over an hour for a whole copy. Starts do not wait for that.
- A start at home needs the leader while the claim is lent, or if another adopted domain has the same disk. After `virsh migrate` it also needs every host to answer or be fenced, until the domain is adopted again.

## What is left

- A host that has not reached the store since a domain was adopted does not know it. Only refusing every unknown domain would close that.
- Two definitions that name one disk by different servers share no key. The UUID still counts.
- A domain that writes only the *base* of another's disk shares no key with it, since clones share bases. A disk that is plugged into a running domain is only audited.
- `virsh migrate` to a machine outside the fleet is not seen.
- The generated histories do not yet start domains on other hosts.
