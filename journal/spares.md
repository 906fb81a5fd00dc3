# A copy outlives its attempt

**Decision.** When a move is aborted, its destination destroys the copy but keeps its memory as a *spare*. The VM's next move to that host starts a new
hypervisor on that memory, compares the hash of every page, and sends only those that differ.

## The problem

In the first prepared drain of a full rack, 1,199 VMs had moved after 194 s. The last, a heavy writer, took 110 s more. It was aborted with
"the pause would have taken 9ms, and its max_silence of 50ms allows 25ms", lost the copy that had been prepared for it, and was copied again.
A reset connection, a restarted agent or a missed window cost the whole copy too.

## What to keep

We weighed three things on paper, and built the last.

| Keep | For | Against |
| --- | --- | --- |
| the move, and reconnect | no write to the ledger | covers only a reset connection; each attempt's state must survive in both agents |
| the staged copy, with its keeper | no new hypervisor | a copy that can run belongs to no move, so the handover, the audit and "safe to power off" must all learn of it; it outlives its agent, and so can leak |
| **only the memory** | the handover is untouched: the old copy is destroyed, and the new one is staged as any other | a new hypervisor must start, and map the pages |

- **A spare cannot run.** It is one open file in the agent, with no keeper, hypervisor, port or disk.
- **Nothing in it is trusted.** Both hosts hash all of their memory under the new move's keys. A test damages the spare between the attempts.
- **It cannot leak.** The kernel frees it if the agent dies. The agent frees it when another VM needs the room, when the ledger shows that its VM is deleted
  or bound elsewhere, and at the latest after 17 minutes for each 4 GB, or an hour. So the controller need not book it. A move that an operator cancels leaves none.
- **Only the same source gets it, for the same VM.** The hashes would tell any other host what the memory holds.
- **A host cannot attract VMs by claiming spares.** Its word counts only if the ledger shows that the VM's last move was to that host.

A destination that fails used to be avoided at once. It now gets one more chance, 1.5 s later, if sending the VM again would take over 3 s.

## Results

One VM of 128 MiB on links of 100 Mb/s, struck at its pause, on a busy machine. The first attempt took 11 to 12 s.

| The fault | The second attempt sent | and took |
| --- | --- | --- |
| the link is cut for 2 s | 1.5 MB | 0.41 s |
| the destination's agent restarts | 1.5 MB | 0.41 s |
| the source's agent restarts | 0.8 MB | 0.57 s |

## The straggler itself

Its message contradicted itself because it quoted the best pass, and not the latest. So the move had had a pass that was short enough, after it had already been
stuck once. The stop rule let that chance go in the hope of a still shorter one. A move that has been stuck now pauses after any pass that fits, unless its passes are still halving.
This is a reading of the message and the rule; we have not run that rack again to confirm it.

A prepared drain takes its heavy writers last, and they are the likeliest to fail. They now wait only while the deadline leaves time to send all their memory once more.

## What it does not cover

An agent that restarts loses the spares that it already had, though not the staged copies. Comparing reads both memories while the move holds its share of the links. The
forecast of a move to a spare is still that of a whole copy, so a drain that is ordered again needs a deadline that a whole copy would fit.
