# Bug 107: a backup overrules what a host without a copy knows

**State:** fixed.

**How it showed.** An independent review restored a backup after a host had gone down. A VM that had died got back an old policy and a revoked virtual IP. Of two that had shut down while the store was away,
one lost its policy, and the other was replaced by a deleted VM of its name. A wipe in place of the restore lost nothing.

**Cause.** `handover.PutBack` put back a lost VM's settings only together with a newer permit. `handover.Stop` took any record that was stopped, or had a higher sequence, for news, even one from a backup.

**Fix.** A lost VM's later settings are put back under the same permit too, and the VM stays `lost`. If the backup has it in a move, it comes back `stopped`.
A stop is recorded over any record that would yield to the copy's permit.

**Cost.** None is known.

**Tests.** `TestARestoreKeepsTheLaterPolicyOfAVMThatHasDied`, `TestALostVMsLaterSettingsArePutBackUnderTheSamePermit` and `TestAShutdownIsRecordedOverAnOlderRecordFromABackup`.
`TestABackupsDeletedVMDoesNotReplaceTheVMOfALostHost` covers a host that never returns.

An independent review reran both cases, and mixed changes of policy, stops and power cuts at random with restores. No policy was undone.
