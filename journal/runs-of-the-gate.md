# Runs of the gate since 29194079

The gate runs every stage whatever fails, and no test is retried or left out for failing. This entry lists each run, with a cause for each failure.

## The problem

The gate refused three submissions in a row, each time in other tests. An independent review traced five causes, and three were bugs in Ferry.

| Cause | State |
| --- | --- |
| A boot on the host that had just refused it | [Bug 2047](bugs/bug-2047-a-boot-on-the-host-that-refused-it.md) |
| A power cut that takes an arriving TPM | [Bug 2046](bugs/bug-2046-the-flush-of-an-arriving-tpm.md) |
| libvirtd dies with a guest that is to restart | [Bug 2048](bugs/bug-2048-libvirtd-dies-with-a-guest.md) |
| Two test processes drew one loopback address, or a child held a port | Each process claims a /16, and a test dials a port to see that it has closed. |
| A test took a definition that lacked its last intent for the latest | `awaitDefinition` waits for the intent. |
| Rows of `TestDrains` filled their memory together, and stalled the machine | Such labs take turns, and half the machine stays closed while a tenth of its time is stolen. |
| A test repeated `virsh start`, although the hook had left the start to the agent | `eventuallyObeyed` accepts that start, but only after such a refusal. |

`make stress` repeats tests while random processes of theirs are frozen. It uses the freezer of cgroup version 1, because moving processes among groups of version 2 would undo Ferry's own freezer, and tests use SIGSTOP themselves.

## `TestDrains` under stalls

Three rows were played on five crowded cores, with every process frozen for up to 4 s every few seconds. Of twelve drains, ten ended in time.
The other two were of `hot-and-cold`, and shared their cores with more labs. The one that was read sent 10 to 20 MB/s from its start, and moved two VMs of sixteen.

A freeze of over 1.5 s aborts every open move, so `hot-and-cold` needed 29 to 48 attempts for 16 VMs in five runs that succeeded, and 90 in that one. Not counting a host's own stall against its peer's heartbeats was considered,
but it helps only if both hosts freeze together, as on a test machine.

On seven cores of its own, under the same stalls, `hot-and-cold` drained five times of five, in 11 to 21 s and 17 to 32 attempts. So stalls alone did not make Ferry thrash.
**Whether it opens too many moves when it is also short of CPU is not settled.**

## The runs

| Commit | Machine | Result | Causes |
| --- | --- | --- | --- |
| b77f46b5 | Beside many other labs, at a load of 150 to 300 | Every stage before the last passed. The last was stopped after 49 minutes, with one failure. | `TestMovesOfADomainLoseNoRequest`: [bug 2210](bugs/bug-2210-a-starved-guest-gets-a-frame-twice.md), which is open. |
| The first merge of the fixes of bugs 2001 to 2018; only the labs of libvirt, rollouts and fences | The same | Eleven failures | Nine came while the machine's disk was nearly full, so that Ferry kept the rest in reserve. `TestNoGuestFallsIntoThePortOfAnotherDomain` raced with the old copy's end. `TestAGuestOnCephComesBackToItsReleasedCopy` expected the false success of bug 2038. |
| 3b7609f2 | 32 cores, and nothing else | **Every stage passed,** in 39 minutes with a warm build cache. | |

Outside the gate, 3b7609f2 passed these once each: the demo, 17 long lab tests of starts, boots and evacuations, and `make test-upgrade FROM=29194079`.
`rack-slice` drained in 1.20 times its wire bound and lost no request, but failed its limit on silence: 33.8 ms at the 99th percentile against 20, beside 14.6 for a VM that stayed.

## Not done

- The older lab tests have not been repeated under `make stress`. Only those that are new or changed since 2439afe0 have.
- The broadcast that `TestADomainOnTheOperatorsNetworksLosesNoPacket` once lost has [a likely cause](bugs/bug-1800-lost-packets.md), which is fixed but not proved.
- Four waits in `cli/wronganswers_test.go` allow only 5 to 10 s, and some labs set deadlines of 30 s or less. None has failed.
