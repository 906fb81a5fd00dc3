# Bug 45: `running` is the answer when Ferry does not know

**State:** fixed.

**How it showed.** `ferry vm start` exited 0 for a VM that was paused on its source, with its destination powered off. After a change of leader, `ferry vm list` said `running` of a VM whose host had no power.
So it did, and `ferry recover --boot` did nothing, if the host had rebooted and could not yet reach the store.

**Cause.** A moving VM counted as running. So did one whose host had not been asked yet, or only in an earlier term.

**Fix.** A start or a create of a moving VM succeeds only once one of its two hosts says that it runs the VM, and fails after 5 s. A VM is `running` only if its host has answered this leader, and not if that answer,
being newer than the record, lacks the VM. A record that only allows a boot counts once the host has confirmed the boot.

An independent review compared the listing with the keepers after reboots of a group under faults, and found no false `running`.

**Cost.** A new leader lists VMs as `unknown` until it has asked their hosts, which takes up to 8 s among 4,000. A listing is still as old as the last poll.

**Tests.** `TestAStartDoesNotCallAVMRunningThatNoHostRuns`, `TestAVMIsNotCalledRunningBeforeItsHostHasBootedIt` and `TestAVMIsNotCalledRunningUntilItsHostHasAnsweredThisLeader`.
