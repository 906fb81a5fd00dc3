# Bug 852: backups show domains' secrets

Fixed. A review of Ferry's stated limits listed it as K35.

**Cause.** A backup was the ledger's records under gzip, and each controller keeps one unasked. Those have domains' definitions, with their passwords, UEFI variables and TPM states.

**Fix.** Each file has a random key, which encrypts its definitions. The key is sealed with HPKE for each trusted authority, and for each member that shows its certificate within 2 s.
So a member restores as before. A new member uses the authority's key, which whoever rebuilds the control machines must have anyway. `ferry authority switch` keeps the former keys, for older backups.

| Other option | Why not |
| --- | --- |
| Encrypt the whole file | A lost key would lose every record. Now it loses only definitions, and a fleet without domains needs no key. |
| Seal it for the authority alone | A member on a machine with no controller could not restore. |
| A key of its own, made by `ferry init` | Running clusters lack it, and it is one more thing to lose. |
| Leave definitions out | A restore would lose those of a dead host's domains. |

**Cost.** The previous release cannot read new backups. A member whose key is newer than the backup, on a machine with no controller, needs `--authority`. The signing keys of P-256 are now used for key agreement too.
A rollout's command is still in the clear.

**Tests.** `TestABackupShowsNoSecretOfADomain`, which was marked to fail, and `TestOnlyTheControlPlanesKeysOpenABackupsDefinitions`, which restores on new machines after two rotations.
The tests of stored data open earlier releases' backups.
The new test passed 20 runs under load.

**An independent review found two gaps.** A continuous file had no seal for a member that was away when it began, or had renewed its key. The controller now looks at the members' certificates every 10 s, and begins the file again for a new one.
And a controller that joined after a rotation lacked the former keys. It is now given them. The tests are `TestAContinuousBackupIsSealedForAMemberThatWasAway` and `TestAControllerThatJoinsGetsTheFormerAuthorities`.
Another review saw each fail without its fix. But the second joins nothing, so `TestJoiningBringsAControllerTheFormerAuthorities` now does, and fails if the server leaves the keys out.
To begin the file again also let it fall behind ([bug 1060](bug-1060-a-backup-falls-behind.md)).
