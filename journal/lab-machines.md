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
