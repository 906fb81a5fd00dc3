# Bug 1215: a deleted domain boots again, a crash has no event, and three more

**Fixed.** An independent review of a month of operations found these.

| Fault | Fix | Test |
| --- | --- | --- |
| A domain that was destroyed and undefined booted again from the ledger's copy. | Its host reports that, and the copy is marked. | `TestADomainThatItsManagerHasDeletedBootsNowhere` |
| A crashed QEMU had no event, and no line in `ferry status`. | It has both. | `TestAVMThatCrashesIsInStatusAndInOneEvent` |
| A schedule was not at risk for an unadopted domain. | It is, unless it has `--partial`. | `TestAScheduleIsAtRiskIfADomainWouldKeepItsHostUnsafe` |
| `--exclude` was blamed for an obstacle of the other hosts. | The refusal shows that obstacle. | `TestAnExclusionHidesNoObstacleOfTheOtherHosts` |
| A repeated order's new deadline was ignored. | It is refused, as is a new cap. | `TestARepeatedDrainIsRefusedIfItWouldIgnoreItsDeadlineOrItsCap` |

**An undefined domain is not released.** That was considered. Managers undefine a domain and define it again for a hard reboot, and a release would take it off its tenant's network. So it keeps its addresses until `ferry vm release`.
A domain that is undefined while it runs is transient, and its end cannot be told from a shutdown.
