# Bug 156: a backup from before the upgrade rolls back running VMs' settings

**State:** fixed.

**How it showed.** An independent review made a backup under release 0.1, changed a VM's policy, revoked its virtual IP, and gave that address to another VM. After an upgrade and a restore, the VM had its former policy and that virtual IP again.

**Cause.** This is what [bug 12](bug-12-restored-settings.md) left. The settings of a VM from release 0.1 are unsigned until it is next booted or changed. Its copy and the backup's record both have the serial 0, and then the record wins.

**Fix.** The first attempt was dropped. Once every agent was new, the leader signed each running VM's settings with the serial 1, and had its host read the record. The review's case then passed.
But that closed the way back within seconds of the last host's upgrade, with no command given: a host that was put back on the old release could no longer move its VM. Without the change, it could.

To let the copy win a tie was not tried. A host could then choose its VM's policy whenever the store begins again, and would undo a change that it had not heard of.

Once daemons of release 0.1 were no longer supported, there was no way back to protect. [The migration](../ending-the-upgrade.md) now does what that attempt did.

**Test.** `TestABackupFromBeforeTheUpgradeDoesNotUndoARunningVMsPolicy`.
