# Bug 8: a failed `start --new-disk` forgets the VM's disk

**State:** fixed.

**How it showed.** `ferry vm start --new-disk` failed, because the file was missing. A plain `ferry vm start` then booted the VM from a blank file at that path.

**Cause.** The controller cleared the disk's ID in one write, and recorded the new ID in a later one.

**Fix.** The old ID stays on record until one write replaces it by the new (`recordDisk`, in `controller/images/disk.go`). No record of a VM that has booted is ever without an ID.

An independent review looked for another write that leaves a record without its ID, and for a way to give an ID through the API. It found none.

**Cost.** None.

**Tests.** `TestAFailedStartWithANewDiskKeepsTheOldOneOnRecord` and `TestAFailedStartWithANewDiskKeepsTheOldIdentity`.
