# Bug 267: a domain whose first disk changes gets two labels

**State:** fixed.

**How it showed.** An independent review took an external snapshot of a domain with two local disks. The domain could not go home to its own spare. A later drain left
one disk hidden and the domain defined on neither host.

**Cause.** A label was named after its set's first file, so one host could hold two labels that both covered the second file. For the same reason, the label
of one VM's spare could have deleted a file that another VM had since been given.

**Fix.** On each host an ID has one label, and a file belongs to one set (`agent/localdisk/owners.go`). A domain's label is named after its UUID.

**Tests.** `localdisk.TestASetKeepsOneLabelWhenItsFirstFileChanges` and `localdisk.TestAnOldSparesLabelCannotDeleteAnotherVMsDisk`.
