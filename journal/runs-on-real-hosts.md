# Runs on real hosts after the fixes since 8d6a4501

This is every run of `test/hosts` from one hour, and not a whole run of `make test-hosts`. Up to five tests shared six cores with other work,
although each should have four, so the hosts were starved: controllers lost their leases, and agents fell silent for seconds.

| Test | Ferry at | Outcome |
| --- | --- | --- |
| `TestDoctorAndATrialFindEachMistake` | 55b6b520 | passed |
| `TestFerryFollowsLibvirtAndNamesWhatCannotMove` | 55b6b520 | passed |
| `TestOnlyADomainWhoseImagesAreKnownIsEvacuated` | 55b6b520 | passed |
| `TestAKeeperIsReplacedWhileTheAgentsUnitIsStopped` | e0900663 | passed |
| `TestADiskOnNFSSurvivesItsServersFaults` | 55b6b520 | **failed:** [bug 790](bugs/bug-790-a-discarded-copy-that-cannot-end.md) |
| the same, run to read the stacks | e0900663 | passed |
| the same | with the fix of 790 | passed |
| `TestAFleetIsUpgradedUnderADrain`, from 8d6a4501 | 55b6b520 | **failed:** the prepared copies were sent again; all its other checks held |
| the same | e0900663 | stopped as it began, to free the cores |
| the same, with less load, to tell load from a regression | with the fix of 790 | passed |
| `TestDomainsAreDrainedAndBroughtHomeTenTimes` | 55b6b520 | **failed:** three VMs moved, and Ferry rightly refused the UEFI domain's new option, which the test now allows |
| the same | e0900663 | **failed:** the first drain took over ten minutes; three VMs moved, and the UEFI domain had come to its pause |
| a new test of local disks across an upgrade | 55b6b520 | **failed** before the upgrade: 8d6a4501 cannot move a running domain's disk in `/var/lib/libvirt/images`, which the changelog lists as fixed |
| the same, with that move after the upgrade | before e0900663 | **failed:** the drain took over ten minutes; the guest moved, and the domain had come to its pause. The test is not merged. |
| `TestATrialMovesAGuestAndLeavesNothingBehind` | 55b6b520 | stopped as it began, to free the cores |

The other ten tests were not run, nor was `make test-debian13`. No failure came from `nft_fib_inet`, systemd's sandboxes or the log of images on NFS.

## The prepared copies that were sent again

The destination's agent restarted, and turned both copies into spares, which last 21 s and 26 s at their sizes. The next attempts reached that host about 25 s later,
and their source gave them up as they staged, because the host did not answer. So each spare either expired, or was freed by `Stage`, which frees the spare of a launch
that fails. We tried no fix: to keep that spare, the agent would have to know that the abandoned hypervisor can no longer write to it.

## Bug 791: a starved source gives its moves up

Five moves in three runs aborted with "the move's path has stopped carrying its pages", four of them with over 18 minutes left. No path between the hosts was cut. The sources'
one CPU was overloaded, and we suspect that `deadlineWatch` takes a sender that gets no CPU for a dead path. The VMs ran on, and the drains tried again, which cost the two
drains that ran out of time some minutes. [Its entry](bugs/bug-791-a-starved-source.md) has the fix.

## The UEFI domain that killed its host

QEMU's emulator aborted in `tcg_handle_interrupt`, which asserts that the global lock is held. `helper_write_crN` raises an interrupt without that lock when a nested guest
writes CR8 while a virtual interrupt waits. We take it that the firmware restores CR8 after each timer interrupt, and that on a busy host the next one is due by then; we took no backtrace.

The domain now has its APIC in QEMU, so that KVM intercepts those writes. On a host with two busy loops, the plain domain killed the host at its first boot. With the option it booted twice
of twice there, and twice of twice in the test, whose three domains boot together again. The other three VMs keep the kernel's APIC. **The test has yet to pass:** it needs a run on idle cores.

## Later runs, on four cores that the gate shared

| Test | Ferry at | Outcome |
| --- | --- | --- |
| `TestDomainsAreDrainedAndBroughtHomeTenTimes` | 03e355b1 | **failed** in its first drain, with bug 791's aborts |
| the same | 35027cfa, with the fix of 791 | stopped for lack of time, after 2 drains and 2 returns had each moved all four VMs. Its last checks did not run. |
| `TestADomainRunsOnceWhateverIsKilledInItsMove` | 03e355b1 | stopped for lack of time, after about 30 faults and no failure |

## Runs at eb440d4e

Eight tests ran once each, in turn, on four cores that other work shared. All passed, in 5 to 13 minutes each.

`TestAFleetIsUpgradedUnderADrain` from 8d6a4501, `TestTheInstallationGuideWorksWithRealSSHAndSystemd`, `TestTheAuthorityIsRotatedUnderSystemd`, `TestTheLibvirtGuideWorks`, `TestAHostShutsItsGuestDownFirst`,
`TestATrialMovesAGuestAndLeavesNothingBehind`, `TestAFrozenAgentLeavesNoDomainPaused` and `TestAGuestOnVhostNetLosesNothingThroughMoves`.
