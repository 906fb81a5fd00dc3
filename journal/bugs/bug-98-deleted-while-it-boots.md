# Bug 98: a VM that is deleted while it boots runs on

**State:** fixed.

**How it showed.** An independent review gave `ferry vm delete` 40 to 200 ms after `ferry vm start`, with no fault. In 7 runs of 8 both exited 0, and the guest ran on without a record. The same `ferry vm create` then booted a second copy.

**Cause.** The host took "no copy" for proof, although it was launching one. And nothing kept a boot from reading the record between the host's answer and the deletion.

**Fix.** A host answers a request to destroy a VM only once any boot of it has ended. If the record still allows a boot after that, the controller marks it as stopped, asks the host again, and deletes only that very record.

**Cost.** One more write and one more call for a VM that has not moved since it booted. A deletion waits for a boot. A host of release 0.1 does not wait, and so has this bug until it is upgraded.

**Tests.** `agent.TestADeletionStopsACopyThatIsStillBeingLaunched` and `cli.TestNoLateBootOutlastsADeletion`.

An independent review repeated the case 16 times, and no VM ran on. Beside it lay [bug 126](bug-126-a-late-stop.md) and [bug 127](bug-127-a-stray-passes-for-a-new-vm.md).
