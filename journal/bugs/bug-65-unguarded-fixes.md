# Bug 65: earlier fixes can be taken out unnoticed

**State:** fixed.

**How it showed.** An independent review took thirteen fixes out of 4cce483 at once. The unit tests and CI's 20 seeds of the simulation still passed. No test in CI moved a domain.

**The cause.** The simulation found the first ten, and only its million steps guarded them. Those left CI in 355ffb9. Domains were tested only on real hosts, which CI leaves out.

**The fix.** The tests in `test/libvirt*_test.go` give each host of a lab its own libvirt. Each of the thirteen fixes has a test in CI, which was seen to fail with that fix alone taken out.

| Fix | The defect that would come back | The test |
| --- | --- | --- |
| 51220a8 | Two crashes of the controller | `TestAdmit`, `TestAPartialJobThatLeavesOutAPreparedVMGivesUpItsCopy` |
| c4d50e2 | `drained`, with VMs still there | `TestAShortDrainTakesNoPlaceFromAScheduleWhoseWindowIsOpen` |
| 787c400 | A VM is paused outside its window | `TestADrainCarriesOnNoMoveOfAVMThatHasAlreadyLeft` |
| d0909d3, first half | A VM is paused after its deadline | `TestASlowWriteOfAnOrdersEventCountsAgainstItsDeadline` |
| f1e0643 | The same | `TestARestoredHeartbeatPutsOffNoDeadline` |
| 77996e0 | A VM loses its home | `TestAVMKeepsItsHomeWhileAReturnToItIsUnderWay` |
| 96770f8, one half | The same | `TestAVMThatIsMovedByHandWithinADrainedPlaceHasItsHomeThere` |
| 095b49a | A false `partial` | `TestADrainIsDrainedIfTheVMThatItLeftOutHasGone` |
| 54b3190 | A false refusal | `TestAScheduleIsNotRefusedForTheRoomThatACancelledJobIsGivingUp` |
| 12d4a1a | A missing outcome | `TestANewLeaderDoesNotRepeatTheEventsOfALostVMsMove` |
| ddbd41a | The store stays down after etcd times out | `TestANewIncarnationIsLoadedThoughEtcdTimesOut` |
| 3fdbc4e | `recover` says that a domain runs when it does not | `TestRecoveryDoesNotSayThatADomainRunsBeforeLibvirtHasResumedIt` |
| 703ad02 | Half of a domain's moves lose a packet | `TestEveryFrameThatQEMUHasSwallowedIsFound` |

The last test covers what is done with the count of QEMU's reads. The count itself needs vhost-net, so only `test/hosts` takes it.
