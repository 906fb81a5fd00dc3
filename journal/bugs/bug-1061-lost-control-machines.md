# Bug 1061: a backup cannot be restored once every control machine is lost

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** An operator had what the guide says to keep: a backup, and a copy of `/etc/ferry/controller`. No command would give a new member a certificate. The directory of `ferry init` helped only if it had not been deleted, and the authority had never been rotated.

**Cause.** `ferry token` needs the store, and `ferry reissue` needs the member's old certificate.

**Fix.** `ferry init --authority COPY` writes new control machines for the copy's cluster. They get its former authorities too, which open older backups. Their names are new, because the old ones may have been revoked.
To have `ferry reissue` make a first certificate was considered, but the operator would then write every machine's settings by hand.

**Cost.** One flag. The copy must be from after the latest rotation.

**Test.** `TestACopyOfAControllersDirectoryRebuildsTheControlMachines`, which cannot be built without the fix. On real processes the rebuilt cluster restored its backup and moved a VM, once with a rotation before and once without. Neither run had a domain.
