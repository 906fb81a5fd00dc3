# Bug 997: a standby that was cut off cordons a host again

Open. An independent review of the fix of [bug 1080](bug-1080-a-host-joins-a-cordoned-rack.md) found it, and that fix caused it.

A host joins a cordoned rack and is uncordoned by name, both while the standby controller is cut off. When that controller later leads, it cordons the host again, with no event.

As in [bug 1082](bug-1082-a-join-that-no-controller-sees.md), the ledger does not tell a host that has joined from one that was uncordoned. A field in the host's record would end both bugs, and was not tried.
The fix of 1080 stays, because its bug put VMs in a rack that had been called safe, and this one only closes a host.

`TestAControllerThatWasCutOffUndoesNoUncordon` is marked.
