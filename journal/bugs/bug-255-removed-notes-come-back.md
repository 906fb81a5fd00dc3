# Bug 255: a power cut brings back notes that the agent had removed

**State:** fixed.

**How it showed.** The lab's new [drives](../local-disks.md#power-cuts) lose unsynced writes. On one of them, a moving domain's marker and a VM's stop note
both came back after a power cut. A marker that comes back keeps libvirt from starting a domain that the host owns, until the agent has read the ledger.
The record of a joined domain's interfaces is removed by the same function, so a released domain could not start on its own bridges.

**Cause.** Each note was written with `durable.WriteFile`, but removed with a plain `os.Remove`. Earlier power cuts in the lab only killed processes.

**Fix.** Both are removed with `durable.Remove`. Their directories are now made with `durable.MkdirAll`, which ext4 does not need but POSIX does.

**Test.** `drive.TestTheAgentsNotesStayWrittenAndStayRemoved`.
