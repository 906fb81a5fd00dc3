# Bug 695: the log of images ties a domain to a share that it has left

**Fixed.** An independent review of the fix of [bug 321](bug-321-an-unseen-snapshot.md) found it.

**How it showed.** A domain's disk had gone from a share to a local drive. The share stalled, and the next move froze the guest for 43 s. If the old share refused writes, the domain could not start.

**Cause.** Nothing ever ended the logging, and QEMU writes each entry in its main thread. libvirt's hook had to delete the old log before any start.

**Fix.** When a domain can no longer have a log, or is released, the agent deletes the log, turns the trace events off, and has QEMU close the file.
An old log that cannot be deleted within a second is given up in two steps, because the ledger's definition may still rest on its mark.
The agent first offers a definition with no mark. Once that is saved, it tells the hook to ignore the old log, and makes a new one if the domain can have it.
QEMU then keeps the old file open but writes nothing, since closing a file on stalled storage would wait too.

**Cost.** A log that was given up stays on its share. A domain that is released while libvirtd is down goes on logging until its QEMU ends, and the agent warns of that.
A domain that has only block devices still depends on the share in `guest-dirs` that holds its log.

**Tests.** `TestQEMULetsGoOfAnImageLogThatIsNoLongerNeeded` and `TestADomainNeedsNothingOfAShareThatItHasLeft` failed without the fix. The review's two scripts pass with it.
