# An independent review of changed tests

Eight changes to tests were compared with the tests of 03e355b1, by a model that had written none of them. Most had lost something, and have it back.
The tests of bugs 15 and 144 are newer than 8d6a4501.

| Change | Verdict | Now |
| --- | --- | --- |
| Bug 144: the row in which a reboot lapses became a marked test. | As strict while the mark stays: with no lapse, the marked test failed. | The table has a row for the lapse again, which failed too. |
| Bug 15: a test of the check alone replaced one of the rule. | Looser. It passed if no pause used the check. | [A test plays the pause](bugs/bug-15-missed-write-committed.md). |
| The audit's QEMUs get `-D`. | As strict in what it judges, but it no longer covers the redirection of QEMU's log. | Left. Ferry redirects no QEMU that has `-trace`, which is the audit's witness. `test/imagelog_test.go` covers the redirection. |
| The simulation lets a VM boot on a safe host that lies about doubt. | Looser than its reason: it excused any boot there. | It excuses only a VM that an operator has tried to recover. |
| The simulation lets a return be committed although a stopped VM stayed away. | No looser for any earlier run, since it concerns only the new runs with local disks. | Left. A stopped VM whose home is held is skipped by design. |
| The simulation's rollouts say `--hard-reset`. | Looser. No run had the default any more. | Its agents report a shutdown, and only a run's second rollout, fourth and so on have the flag. |
| Bug 331: only a domain's silence passes for the bug. | Stricter. But a domain that never answered again still passed. | The mark takes only a silence that ends. The scenario was not played again. |
| `TestAVMCannotBreakIn` has a probe in place of an announcement. | Right, since the old row required bug 966. But nothing then covered the drop that remains after a move. | `TestAVMThatHasJustMovedFloodsNoAnnouncement` does. |

550 runs of the simulation passed with the new rollouts, and with neither of the two allowances. So their cases are rare, and we judged both by reading.

A second review, by reading, found these still looser than at 03e355b1. Bug 144's table checks a lapse of 1,000 hours and not the exact one, and no longer checks that a guest agent is seen in the XML. The simulation's excuse for a recovered VM never expires.

## After two refused runs of the gate

An independent review read these, and found no assertion weaker. The last row means that most unit tests of the gate no longer run at their ordinary speed.

| Change | Why |
| --- | --- |
| `awaitDefinition` also waits until the saved definition includes the ledger's last intent. | A definition that is read during `virsh undefine` shows the change, but rightly does not count until it is saved again, a second or two later. Tests cut the host off in between, and then expected a boot. The logs of `TestNoEvacuationDropsAnEditOfATransientDomain` fit that, and so does the wrong refusal in `TestATransientDomainBootsWithItsLatestVariablesAndImage`. No assertion has changed. |
| `TestADomainThatDiesAsItsLocalDiskArrivesKeepsItsUEFIVariables` freezes the new QEMU as the disk arrives. | Stricter: it now always shows [bug 1742](bugs/bug-1740-three-failures-of-the-gate.md). |
| The guests of `TestThePackagedHookPlugsAManagersPort` and `TestARackOfOrdinaryDomainsDrainsAndReturnsAndLosesNothing` have `napi_tx` off. | With it, [a guest discards its own replies](redirect.md) after a long pause. Neither test had failed so. |
| A lab's libvirt hosts boot side by side. | It saves time before a test begins. |
| A lab with over eight VMs reserves up to three more cores. | [It uses them](test-sets.md#a-gate-of-49-minutes). |
| The gate runs most unit tests only under the race detector. | It ran them twice. |
