# How the agent is divided

Each side of a move has its own package, `agent/source` and `agent/destination`, with one function that lists its phases.
Both rest on `agent/localvm`, which holds a host's copies of VMs and knows nothing of how they move.

## The problem

At 24f3bf8 a move ran through nine calls in five files, each made from the last line of the one before, and it ended in
eight places. The type that handed a VM over embedded the move, which embedded the copy, which embedded the agent. It
could therefore call 67 methods, and could be tested only with a kernel, a store and root. The agent had four unit tests.

That cost correctness as well as reading time. Two wrong answers sat in that code, and no test could reach either:

- **A move ignored `ferry vm policy`.** `r.spec` looked like the VM's record, but it came from the copy two levels down,
  and was what the keeper had been launched with. Every scenario sets its policies before its VMs boot, so the two never
  differed in a lab, a soak or an audit. The tests of `ferry vm policy` checked only what the command printed.
- **A failure to save device state was reported as late pages.** `pause` returned two values, `calledOff` and `err`, and
  that failure set the first and not the second. A stand-in has no device state, and QEMU never failed to save in a test.

## Options

| Option | Verdict |
| --- | --- |
| Keep one package, and pass dependencies as fields. | Rejected on paper. Nothing would stop the next change from reaching back to the agent. Between packages, the compiler does. |
| An interface for the keeper, so that tests can fake it. | Rejected on paper. It has 15 methods, and a fake would have to imitate the gate, which is what the tests are about. Real keepers and stand-ins need no root if a socket takes the place of the TAP. |
| **Three packages, with interfaces only for the ledger, the network and the routes.** | Built. |

The destination's phases could not become plain calls, as the source's did. Its state machine may discard the copy at any
event, and that machine is what the exploration checks. So each phase feeds the machine events until it leaves that phase.

One report still comes before its move has ended: a VM that is in doubt is reported while its source goes on asking.

## What the new tests showed

`go test ./internal/agent` puts two hosts together, with real keepers, VMs and TLS, and strikes each of eleven phases with
each of seven failures, and the first eight with the destination's loss of power. On a machine that was busy with other
work, a case took 0.08 to 0.6 s, and all of them 3 s. I had hoped for a few milliseconds a case, but each starts four processes.

They found no fault in the handover. Under the race detector, one run in about ten found the memory file's descriptor
used while another goroutine closed it.

The division also ended a leak. A host remembered its last 1,024 outgoing moves, each of which pointed to its copy, and so
to the table of page hashes from that copy's arrival: 8 bytes a page, or 128 MiB for a VM of 64 GiB. A receiver now forgets
a move when it settles. I found this by reading, and did not measure it.
