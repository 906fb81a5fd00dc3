# Guests on other QEMUs, and under KVM (bugs 163, 166, 167 and 177)

**Decision.** The destination asks QEMU for each thing that the commit depends on, and does not rely on one version's habits. A pause that finds the copy out of date is called off and repeated, which keeps the copied memory.

Independent reviews found these by running Ferry on Debian 13's QEMU 10.0, under a software KVM, and by reading later QEMUs.

## Bug 163: on QEMU 10 a move could commit with a dead disk

QEMU 7.2 opens a qcow2 image again as it loads the devices. QEMU 10 leaves that until `cont`, which is after the commit, so the keeper's check always passed. The keeper now sends `blockdev-set-active` before its check, in the same write.
It ignores only the answer that there is no such command. `TestADestinationThatCannotReadItsImageFailsBeforeTheCommit` fails on 10.0 without that, and passes on both versions with it.

## Bug 166: guests with vmx, svm or invtsc were accepted

The CPU writes a nested guest's APIC pages past the page tables, where tracking cannot see it. QEMU never migrates `invtsc` without a `tsc-frequency`. Creation now refuses all three.
An existing guest with such a flag is refused a move or a boot only under KVM, because an emulator's writes all go through QEMU's mapping. QEMU also runs with `-only-migratable`, in the probe too, so that it refuses any later blocker by itself.

## Bug 167: a prepared guest resumed in a QEMU that had been replaced

| Option | Result |
| --- | --- |
| Abort the move, and start the next from its spare | Not built. Both hosts would hash the whole memory, and the destination would count as having failed. |
| Watch for upgrades, and restart QEMU while pages arrive | Not built. It saves a pause, but needs the disk opened and the receiver stopped, and the pause must check anyway. |
| **Check in the pause, and call that pause off** | Chosen. A pause that is called off already starts another QEMU on the same memory. |

The keeper notes QEMU's program and libraries as it starts, and compares them before it loads the devices (`vm/qemu/installed.go`). A spare has no QEMU, so it was never affected.
The cost is one more pause for each guest, and one reading of its memory on the destination. The test is `TestAPreparedGuestResumesInTheQEMUThatIsInstalledAtItsDrain`.

## Bug 177: under KVM, a pause that was called off aborted the move

KVM rewrites the guest's clock records as the devices load. The destination noticed that when it read its memory again, and could only give up. It now lists the pages that differ, and the source sends them whole (`move/pages/rewritten.go`).
The destination's digest takes in what those pages really hold, so a copy that lacks one cannot commit. Keeping the old contents instead would need to know the pages beforehand. Accepting the new contents would corrupt the next delta.
We also tried it on a software KVM, with Ferry's check for hardware virtualisation taken out, and a boot sector that turns kvmclock on. Each of four moves had two pauses called off after the load.
Each time exactly the two clock pages were sent again, and all four moves committed at their first attempt.
The tests are `pages.TestPagesThatAHypervisorHasRewrittenAreSentAgain` and `destination.TestACopyAsksForThePagesThatItsHypervisorWroteAndNeverRunsWithoutThem`.

## A rack drains from QEMU 7.2 to QEMU 10

`TestBetweenVersionsARackDrains` drains two Linux guests with disks and two domains, under traffic, to a rack that has Debian 13's QEMU and libvirt. The lab judges the run, and the test reads each QEMU's version from its running process.

| Way to give one rack other programs | Result |
| --- | --- |
| A key in the scenario | Not built. A scenario file could then run any program as root. |
| A wrapper for QEMU on the `PATH` | Not built. QEMU 10 needs its own libraries and modules, and libvirt would stay old. |
| **`lab run --launcher RACK=PROGRAM`** | Chosen. The lab knows nothing of Debian, and `test/debian13/run` serves as it is. |

These are all the runs so far. They were emulated, on four cores of an overloaded machine that has no vhost-net.

| Destination | Drain, s | Requests lost | Longest wait, ms (limit 2,000) |
| --- | --- | --- | --- |
| QEMU 10 | 10.2 | 0 of 18,007 | **2,270** |
| QEMU 10 | 7.0 | 0 of 11,934 | 1,187 |
| QEMU 7.2, to see the test fail | 7.1 | **1** of 12,878 | 982 |

The test does not judge waits. The guest with the longest was paused for 199 ms, and we did not find out how much of the rest was the load.
The lost request went to a domain at about the moment of its stop, and its neighbours were answered. That fits [the second frame that QEMU can swallow](libvirt.md#frames) without vhost-net, but we did not prove it.
The judge allows so small a loss. The test allows none, so it can fail on such a machine until the keeper can save that frame.

## A new guest's first host cannot run it

`vm create` gave up if the emptiest host lacked a CPU flag, though another had it. After such a refusal the controller now asks up to 64 other hosts, and hands the record to one that could boot it, as it does a stopped VM's (`controller/power/unfithost.go`).
We considered asking before the record is written, but agents read the VM from its record. Trying host after host would write a record for each, and a mistyped path fails on all of them.
`vm start` does the same, but never takes a guest with a disk from its own host for this reason: if that host misses the disk, another may see only an old copy.

## Smaller things

- A destination that cannot load a guest quotes QEMU, and is not tried again for that guest. Before, the guest was paused 8 times in 23 s for a firmware of another size.
- `-qmp` replaces the deprecated `-mon`, and the probe no longer needs the human monitor.
- Any versioned q35 is accepted, such as RHEL's. That was not run.
- New guests of `pc-q35-10.2` or later get no UDP tunnel offloads, which depend on the host's kernel. The properties' names are from QEMU's patches. We had no such QEMU to try.
