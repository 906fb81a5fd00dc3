# Tests that failed by chance

**Problem.** `make test` passed twice, and then failed on a fresh virtual machine: a drain of four VMs had made five moves.
The machine's host supplies memory as it is first touched, and with 32 compilers and tests at work it stalled for about 3 s.
Every agent missed its poll, and the runner called back a move that had sent nothing to a host that did not answer. That is
right. The test's count depended on the machine.

**How the rest were hunted.** Each test binary ran on four crowded cores, while all its processes were stopped for up to 4 s
every few seconds. Property tests ran 50,000 cases and more, instead of 100. That was 128 runs of unit packages and 90 of labs.

| what failed | why | cure |
| --- | --- | --- |
| the runner's tests, in 6 runs of 16 | timeouts of 1, 1.5 and 10 s, on the real clock | A clock of their own (`testing/synctest`), with the store and the network in memory. No assertion changed, and none has failed in 32 such runs. |
| the same, on their new clock | Go's race detector crashes if two threads run that clock's timers at once (go.dev/issue/78156) | one thread |
| an exact fit was refused, at the 8,566th case | **A bug.** The search's hash gave two hosts with 7 free the sum of one with 14, and took a good state for a dead end. | a proper hash; 574,000 cases passed |
| a Linux guest was given a write twice | **A bug.** A QEMU that is short of CPU can obey `stop` before it reads the relay's markers. That is inferred from the record: 105 starved moves did not repeat it. | It is asked twice before it counts as stuck ([qemu.md](qemu.md)). |
| nothing, but a drain's estimate leapt from 4 s to 59 s, of 60 | **A bug.** A host that stalls for a second counts as slow for ten. A move that was forecast at that rate could be given up at once. | It waits for the suspicion to pass. |
| `ferry store status`, in the installation guide | **A bug.** It gave a handshake and an answer half a second. So did `store restore`, which then took a running member for stopped. | five seconds |
| a lie never spread | The controller called back the test's move within 10 ms, before the liar had spoken. | The controllers are frozen until the reflector has passed it on. |
| starved Linux guests "lost" the last requests of a run | Clients listened for only 250 ms after the end. | They ask once more, and wait up to 3 s for that answer. |
| a reflector's test could not connect | An endpoint gives up after 250 ms and dials again. The test dialled once. | Tests make their own connections. |

`make test` now also compiles the unit tests before it runs any, and runs two packages at a time. From a clean clone and
an empty build cache, on 32 cores busy with other work, it met the race detector's crash once, and then passed in 12.4 and 13.5 minutes.

**Wrong guesses.**

- *Counting only the moves that were not called back would do.* That was tried first. Under stalls jobs were also refused, or
  ended, because a host had been silent for 10 s. No count could hold on the real clock.
- *The labs would be the fragile part.* They judge safety and outcomes, and Ferry is built to ride out a frozen machine: 82 of
  the 90 passed, and four of the others had too many guests for their cores. The unit tests, which assumed a prompt one, and a random seed were the greater risk.
- *Four cores show what 32 will.* The race detector's crash came in none of 24 runs on four, and in the first on 32.

**Left as it is.**

- The planted "lower sequence" shows only if late routes arrive one by one, so a stall over that very second can hide it. It went
  unseen once, under such a stall; but a lag could then also end at a garbage collection, which has since been cured.
- The judge takes a VM whose last sign of life is 250 ms older than its host's power cut for one that died by itself.
- Emulated guests that are starved for long lose requests, and that fails a run: three on two cores lost half of theirs.
  The tests leave a lab of six guests over seven cores, if the machine has them.
- A few unit tests still need milliseconds of work to be done within 1.5 or 2 s, and one needs a writer to run at all in 250 ms.
