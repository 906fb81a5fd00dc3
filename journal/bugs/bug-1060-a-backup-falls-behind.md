# Bug 1060: a controller's backup falls behind while its file is begun again

**Fixed.** An independent review of the fixes saw it when a member of the store returned.

**How it showed.** [The guide](../../docs/install.md) says that the backup is about a second old. For some seconds it took no change, so a store that was lost just then would have lost more.

**Cause.** The file is begun again when it has grown, and since [bug 852](bug-852-secrets-in-backups.md) when a member shows a new certificate. The controller first stopped appending, and rested for 1.5 to 3 s, which is meant for a store that has restarted.
It then took its snapshot, and waited up to 2 s more for a dead member's certificate.

**Fix.** It goes on appending until it has the certificates, and then takes the snapshot at once.

**What stays.** No change is appended while a snapshot is read and written. The rest still comes when a controller starts, after the store has begun again, and when a watch or the disk has fallen far behind.

**Cost.** None that we know of.

**Test.** `TestAContinuousBackupStaysFreshWhileItsFileIsBegunAgain`, on a clock of its own. Both its cases failed without the fix.
