# Tests that failed by chance

**Decision.** Tests must pass on a machine that stalls for seconds at a time, so we ran them under deliberate stalls and
removed their dependence on the real clock. Several of the "chance" failures turned out to be bugs in Ferry.

**Problem.** `make test` passed twice, and then failed on a fresh virtual machine: a drain of four VMs had made five moves.
The machine's host supplies memory as it is first touched, and with 32 compilers and tests at work it stalled for about 3 s.
Every agent missed its poll, and the job runner cancelled a move that had sent nothing to a host that did not answer. Ferry
was right to do that. The test was wrong to assert a count that depended on the machine.

**How we looked for the rest.** Each test binary ran on four crowded cores, while all its processes were stopped for up to 4 s
every few seconds. Property tests ran 50,000 cases and more, instead of 100. That was 128 runs of unit packages and 90 of labs.

| what failed | why | cure |
| --- | --- | --- |
| the runner's tests, in 6 runs of 16 | timeouts of 1, 1.5 and 10 s, on the real clock | A clock of their own (`testing/synctest`), with the store and the network in memory. No assertion changed, and none has failed in 32 such runs. |
| the same, on their new clock | Go's race detector crashes if two threads run that clock's timers at once (go.dev/issue/78156) | one thread |
| an exact fit was refused, at the 8,566th case | **A bug.** The search's hash gave two hosts with 7 units free the same value as one host with 14, so the search took a good state for a dead end. | a proper hash; 574,000 cases passed |
| a Linux guest was given a write twice | **A bug.** A QEMU that is short of CPU can obey `stop` before it reads the relay's markers. That is inferred from the record: 105 starved moves did not repeat it. | The keeper queries QEMU twice before it counts as stuck ([qemu.md](qemu.md)). |
| nothing, but a drain's estimate leapt from 4 s to 59 s, of 60 | **A bug.** A host that stalls for a second counts as slow for ten. A move that was forecast at that rate could be given up at once. | The move waits until the host no longer counts as slow. |
| a Linux guest died while booting, and another hung | **Two races in QEMU 7.2's emulator**, between a guest's CPUs. The crash is certain, and the hang's cause inferred. When provoked, they crashed or hung 20 guests of 36 on two CPUs, and none of 63 on one. | Guests boot on one CPU, and the log says how a VM died ([qemu.md](qemu.md#guests-that-never-booted)). |
| `ferry store status`, in the installation guide | **A bug.** It gave a handshake and an answer half a second. So did `store restore`, which then took a running member for stopped. | five seconds |
| a libvirt test's guest hung after one move of about 30 | QEMU 7.2 misses an emulated guest's writes ([bug 20](bugs/bug-20-emulated-domains.md)), even a boot sector's: a guest that was stopped inside its BIOS arrived with an old stack. One that only counts differed after 3 moves of 4. | The tests' domains get 8 KiB more memory, for which QEMU tracks writes correctly (`libvirtd.TrackSmallGuests`). |
| a test's false route never spread | The controller cancelled the test's move within 10 ms, before the lying host had advertised the route. | The controllers are frozen until the reflector has passed it on. |
| starved Linux guests "lost" the last requests of a run | Clients listened for only 250 ms after the end. | They ask once more, and wait up to 3 s for that answer. |
| a reflector's test could not connect | An endpoint gives up after 250 ms and dials again. The test dialled once. | Tests make their own connections. |

`make test` now also compiles the unit tests before it runs any, and runs two packages at a time. From a clean clone and
an empty build cache, on 32 cores busy with other work, it met the race detector's crash once, and then passed in 12.4 and 13.5 minutes.

Once guests booted on one CPU, everything with QEMU in `test/` ran three or four times more, two runs at once on eight cores, through
449 stalls of 0.2 to 3 s. All 90 tests passed, 66 of them with faults. So did 12 runs of the keeper's tests, through 67 stalls.

**Wrong guesses.**

- *Counting only the moves that were not cancelled would do.* That was tried first. Under stalls jobs were also refused, or
  ended, because a host had been silent for 10 s. No count could hold on the real clock.
- *The labs would be the fragile part.* They judge safety and outcomes, and Ferry is built to ride out a frozen machine: 82
  of the 90 passed, and four of the others had too many guests for their cores. The unit tests, which assumed a machine that
  never stalls, and a random seed were the greater risk.
- *Four cores show what 32 will.* The race detector's crash came in none of 24 runs on four, and in the first on 32.

## A second pass, by reading

The tests were then read for whatever assumes a machine that never stalls. Only the first row was seen to fail; the others are inferred.

| what could fail | why | cure |
| --- | --- | --- |
| the three tests in which `ping` must lose nothing | Its socket holds about 170 replies. With the VM alone stopped for 3 to 5 s, ping dropped 58 to 125 of those that then came at once. | The tests enlarge its socket, and pass under the same stop (dc1e1e9). |
| any run that cuts a VM's power | The judge took a last heartbeat 250 ms old for a VM that had died by itself, and gave the lab 250 ms to stop a machine. | The lab records which copies it found alive as it cut the power, and when it was done (fa7a7bf). |
| the store's stories that must keep their incarnation | **A bug.** A member counted its own stall towards the 3 s for which it waits for the others, so one missed poll could then make it leave. | One poll counts for 0.7 s at most (306dff7). |
| three planted bugs | Each shows for under a second, and a stall could hide that. | Each story is played for a second VM too, 5 s later (b73ec8b). |
| asking who leads, for a daemon's health, or for one ping | They asked once, or waited a second. | They wait for the answer (c620986). |
| the tests of a move's connections, of the profile, of an endpoint's sessions and of a link's priorities | They needed work done within 250 ms to 2 s. | A clock of their own; waiting for the writer; passing over a connection that was given up; a link that stands still until all is queued (94d8122). |
| property tests | new cases in every run | None. `make test` fixed their seed for a while, and [an independent audit](audit.md#after-the-work-on-stalls) reverted that: a case that fails is a bug. |

The judge's new rule is stricter in one way: a VM that died by itself just before the cut is now lost, and was excused. It is
looser in another: one that was alive but silent for the last 250 ms to 1 s is now late, and was lost. A longer silence still
fails as loss.

Afterwards, on two cores, with all processes stopped for 0.2 to 3.5 s every few seconds, 15 unit packages passed under 261 stalls,
and so did 18 tests of whole labs and the audit. With a random third of the processes stopped each time, 11 lab tests passed;
`there-and-back`, far too large for those cores, had made 49 of its 60 moves when its time ran out. The wrong guess was again about
the kind of stall: stopping everything at once could never have shown ping's loss, since ping then sends nothing either.

## A stall changed an outcome

`overlapping-drains` then failed on a machine that supplies memory slowly. A destination took a second to set up a copy, was
marked as having a link of "0MB/s", and a new drain was refused because of that. Here the test was right. So we followed
every measured input to the refusals and aborts that it feeds. The runner's cures have unit tests that failed first (in
`internal/controller/jobs`).

| what went wrong | how it was found | cure |
| --- | --- | --- |
| A job was refused for a host that seemed slow, or for a path that an earlier job was avoiding. | that failure | Jobs are admitted against the links as configured. A host that took under 1Mbit has stalled, and is not marked as slow. |
| A move that could not avoid such a host waited until the host was no longer suspected, which takes as long as the move's own timeout. | reading | Suspicion that a host is slow only guides the choice among hosts. It is ignored if a VM has no other host. |
| A tight fit ended `partial`: silent destinations came back one by one, and the first was given the largest VMs. | reading | A plan that needs a silent host keeps its room there for 5 s. |
| A VM was refused for one burst, since a stall had used up the 1.2 s for which it is watched. | reading | The VM is also profiled four times. Refusals took 1.2 to 1.9 s in 146 runs on crowded cores. |
| A leader that was deposed in those 1.2 s answered `refused`. | `bursts`, in 2 stalled runs | It sends the client to the next leader. |
| A VM that stood still with its host seemed to write little, and tenants' traffic was divided by 0.5 s however long the agent had stalled. | reading; no test | A profile that ran late is taken again, and traffic is divided by the real time. |
| A VM that was short of CPU during one profile seemed to write little, and a drain that had to be refused ended `partial`. | `thin-uplink`, in 3 runs of 90 beside 24 busy loops on eight cores | A drop to more than a third has to be seen twice. None of 76 failed so, which is too few to prove it. |

The eleven drains were played 134 times while one host, three, the controllers, the store or everything was stopped for 0.2
to 3 s, or left a ninth of its time for up to 6 s. Only the two runs of `bursts` failed, before their cure. Of 47 more beside
the busy loops, one `thin-uplink` did. 44 runs of the other tests of drains and maintenance passed under such stalls.
`bad-destinations` took 1.15 to 1.42 times its bound in six runs on a busy machine.

The wrong guess was that `overlapping-drains` might be infeasible in some order of arrival. By our reckoning one host would
have to hold eleven small VMs and no `db`, which takes 5.9 s of its link, and the last order comes after 2 s.

**Left as it is.**

- A VM that is starved of CPU in its very first profile is assumed to write that slowly. `thin-uplink`'s drain is then
  admitted, and ends `partial` where it should be refused: once in those 76 runs. The cure would be to read how long the VM
  waited for a CPU.
- Emulated guests that are starved for long lose requests, and that fails a run: three on two cores lost half of theirs.
  The tests leave a lab of six guests over seven cores, if the machine has them.
- A VM that alone stands still for over a second, just as its host is struck, fails a run for loss. The record cannot tell it
  from one that hung.
- Unit tests that call a daemon have the daemons' own 2 s to connect over loopback, and 5 s for an audit's answers.
- A planted bug would go unseen if stalls covered both of its moments.

The controller's cures in this section were later [taken out one at a time](noise-rules.md), and two of them stayed out.

## The order of a map

`TestWhoIsBlamedForACrawl` failed one run in nine, because `SlowHosts` listed a map. The class is wider than tests: the job runner issued its
actions in the order of a map, and the planner added rates in it, so no run could be replayed. `cmd/ferry/order_test.go` now type-checks the pure
packages and finds every range over a map. There were about thirty. Twelve now use `fleet.InOrder`, and the others say that their order cannot matter.
Sorting them all was only considered: several run over 4,000 hosts at every turn.

## Many controllers in one process

Most tests of `internal/cli` have a store and a controller of their own. With 64 of them on one core, heartbeats miss the lease of 1.5 s, and terms end. Under the race detector that
seems to have happened once with 32 on 32 cores. The package now runs one test for every two cores. Three tests that need an unbroken term, or send megabytes, run by themselves. No check was changed.

## A check that had ended before the test looked

`TestAVMInDoubtDoesNotWaitForTheCheckOfItsMemory` looked for the checking process only after it had restarted an agent, and on a busy machine the check could be over by then.
With 3 s added to that restart, it failed in the same way. It now watches from the start, and passes with those 3 s too.

## A disk that was taken from a running member

A member in `TestAMemberWithAReadOnlyDiskStepsAside` once ended by itself on an overloaded machine, and its log was lost. The test's clean-up unmounted the members' disks before it killed them.
etcd looks for old files every 30 s, and ends its process if their directory is gone. With the kill delayed, a member ended in just that way; that it was the cause of the first failure is inferred.
Each member is now killed before its disk is unmounted.

## A reserve that was as small as one record

`TestAFullDatabaseRecoversByItself` filled a store of 1 MiB with records of 100 KiB, and then expected room in its reserve of 128 KiB. The size in use also counts the old copies of pages that a commit has just
rewritten, and so swings by several records, depending on when etcd's own commits fall. A real store has a reserve of 1 GiB for writes of 4 MiB. The test now has 16 MiB and records of 65 KiB, and makes the same checks in the middle of the reserve.

## Replies that overtook each other

`TestAGuestWithAFullRingGetsEveryFrameOnce` once missed four replies, although its guest had counted every request. It passed 168 runs on an idle machine. Beside two large labs, at a load of over 200, seven runs of 40 failed.

- One showed three replies out of order. A guest's frames pass through the kernel's queue for whichever CPU runs QEMU, and no promise covers their order. That is probably what the first failure was.
  The test now takes replies in any order, each exactly once, and still wants the requests in order. An independent review found it as strict.
- Five missed 344 to 1,771 replies, in runs that took 70 s instead of 5. The guest's own counters showed why, in a later such run: the test had not answered its ARP while it waited for a pause, and the guest
  had discarded its replies. The guest now has the client's address for good.
- In one, the guest got a request late or never. With 14 guests on two cores that happened in every run that booted: one request was lost at a pause, and up to a TAP's worth came behind later ones. That is what
  `guesttap` does for [a guest that takes no frame for 3 s](../docs/qemu.md), which a starved one is. **So this test still fails if its guest gets no processor for that long.**

## A machine that lost half its time

For ten minutes the test machine's vCPUs lost from a quarter to most of their time to their host, beside other labs. Labs then needed one to two minutes to boot, stores lost their majorities, and some twenty lab tests failed.
None of those failures was traced further, and no test was changed for them. Two others came under lighter load.

- `TestStandIns` found no leader after its wipe of the store. Its logs show every daemon seconds late, and the store's members then losing each other with no fault. That the machine starved them is inferred.
- **`TestABlockDeviceIsNotGivenToASecondVM` once exited 1 for a create that should have been refused with nothing changed. That is not explained,** and 240 runs on two crowded cores did not repeat it.

## Two packages that each took the whole machine

CI then failed in the same way with nothing else on the machine: ten of `TestDrains`, and two of the audit's episodes, lost their stores or leaders in the first minute of its last stage.
`go test` had started `./test`, which shares out every core, together with `./test/audit`, which started seven more labs at once. When we repeated that, no core was ever idle for half a minute, 200 to 480 threads waited for one,
and the vCPUs lost 11 to 28% of their time to their host. Guests, agents and probers have priority over a lab's store, so the store is what starves.

- The audit now runs after `./test`, with one lab for every eight cores. That makes CI about five minutes longer.
- `./test` gives out the second half of the machine only while a fifth of the cores' time is idle, and only gradually in its first minute. Without that ramp, its first labs still left under a tenth idle for half a minute.

No test's limits, workload or seed changed. The one other failure of that run was [bug 133](bugs/bug-133-a-registers-old-stop.md).

## A disk that was busy for a moment

`TestPowerCuts` once passed all its checks, and then could not unmount a member's disk, although that member had been killed and reaped. The kernel frees a process's mappings only when the last reader
of its entries in `/proc` lets go. That this was the holder is inferred. The test now waits for the disk to be free, and still unmounts it fully between cuts.

## Twelve labs that filled their memory at once

Eleven of the twelve rows of `TestDrains` failed in the same two minutes, on an idle machine. In each, agents did not answer for seconds, and VMs took 5 to 12 s to boot in place of 1 or 2.
At first we read only the last failure, and suspected the planner.

The parent test lacked `t.Parallel`, so its rows ran together and by themselves, ten at a time. Most fill a GiB as they boot, and another on the destinations. The test machine is a VM that gives
free pages back to its host, so each first touch is a fault there. That is the likely cause; it was not shown by an experiment. Now the rows mix with the other labs, and a lab reserves seven cores for each GiB that it fills.

## Old backups that were counted too soon

The unit tests ran with all their processes frozen for 0.1 to 0.8 s, every one to four seconds. `TestAContinuousBackupOutlastsAWipeAndRestoresTheLatestRecords` counted the old backups as soon as the new one could be read,
but they are removed only after that. It now waits for the same count.

## A lab beside the forwarder's unit tests

`TestMovesOfABridgedDomainLoseNoRequest` lost 197 of 33,662 requests, between two moves and with no queue near full. The unit tests of `network/forwarder` were running on the same four cores.
They overflow a core's backlog of packets, which all network namespaces share: `/proc/net/softnet_stat` counted 68,000 drops in one run of them, and none in three runs of the lab, which lost nothing.
So no lab may run beside them. The gate runs only other unit tests then.

## Two stores at one address

`TestAScheduleThatARestoreOfTheStoreHasPausedLeavesAnEvent` could not restart its store, while another store of the same process logged that Raft's port was taken at the same address. We first blamed a
child that had inherited a listener between its fork and its exec. That cannot explain the second store, so two tests seem to have drawn one address, unlikely as that is. Both are now ruled out:
no address is drawn twice, and a test dials a port to see that it has closed, where it used to listen there.

All unit packages but the forwarder's then ran at a load of over 100, frozen for up to 0.5 s every few seconds. One test failed. Under the race detector, `TestThinImagesMoveWhateverTheirVirtualSize`
spends 50 s on marking holes, and a copy may stand still for 120 s. It takes 2 s without the detector, which is how the gate now runs it.

## Three drains that starved together, again

The gate passed at a0c38860. At 50035d6e, with the same planner and nothing else on the machine, `drift`, `hot-and-cold` and `bad-destinations` ended `partial` within the same two minutes.
One took 15 s to boot its VMs, probers stood still for up to 98 ms, and VMs that stayed were silent for about 40 ms. No VM ran twice or was lost, and no request was lost.
All twelve rows of `TestDrains` then passed by themselves, once, while the vCPUs lost 27% of their time to their host. So starvation is the likely cause, but it was not measured in the failed run.
**Nothing was changed.** These rows still tend to run together, and the next thing to try is to run one at a time.
