# One interface to every machine

Everything that the lab does to a computer is a method of `machine.Machine`, or of one of its nodes. `machine.Local` does the work,
and `multimachine.Remote` passes the same calls to the `Local` of another computer.

## The problem

Runs on several machines were added to a lab that had been written for one. Each operation on a node began by asking whether the node
was elsewhere, and if so made a call by name. That test was written out 15 times, and the network, the uplinks and the recorder had
their own variants of it. The package had 26 files around one type, which every other type in it embedded or pointed back to.
To add an operation meant finding all of that, and forgetting the test broke only runs on several machines.

## The options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Send every call over RPC, even to this machine | There would be one path. But a fault on a phase is applied while the VM is paused, and the round trip would add to the silence that is being measured. |
| Describe the calls in protobuf | The compiler would check the calls' names too. But their arguments are Ferry's own structs, which would need a second definition, and all parts run the same build. |
| One Go interface with two implementations | The compiler asks for the remote half of every new operation, and a run on one machine makes no call over the network. |

## What it cost

The lab grew by about 750 lines, nearly all of them package comments, imports, tuning files and the one-line methods of `Remote`. The
names of the remote calls are still strings, which only `test/parts_test.go` checks.

Which computer leads remains visible in two places: `lab.Inside` either plays or follows, and the recorder starts its own machine before
the others.

## Later: one command, and thousands of hosts

A run on many machines used to end with a folder on each, which the user copied together and judged. Part 0 now fetches each folder as a
compressed archive, over the connection that it already has, eight parts at a time. No call has a time limit, so a link that stalls only
delays the verdict. Each part's log names its part, so a folder that is judged twice counts once, and a missing one is an error.

We tried it with 19 parts on one machine, 60 agents and a drain of 60 VMs. The other parts' records were 5.0 MB, which zstd's fastest level packs into 1.2 MB. We cut part 0
off for 3 s in the middle of the copying, and the run passed, under a second after the cut had healed.

Reading the lab for what grows with the hosts found four things. These are estimates for 4,000 hosts, and not measurements:

| What | Cost | Now |
| --- | --- | --- |
| Every link's counters were logged four times a second | 5 MB of record a second | Only both ends of an interval in which a link was busy, and of each step |
| Each node had its own poller while it started | thousands of connections at a time from part 0 | One poller for each machine |
| The search for leaks asked one host at a time | longer than the 20 s that it is given, and so a false leak | All at once |
| Each machine read every VM's route in each of its hosts ten times a second | most of a core, for 1,200 VMs on 40 hosts | The sweep slows down instead. A route that is about to change is still read every millisecond |

The routes that the record holds still grow with the endpoints times the moving VMs, because that product is what the judge checks.
