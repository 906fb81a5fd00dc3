# Bug 852: backups show domains' secrets

**Open.** A review of Ferry's stated limits listed it as K35.

**Cause.** A backup is the ledger's records under gzip, and each controller keeps one unasked. Those have domains' definitions, with their passwords, UEFI variables and TPM states.

**Tries.** None. The review proposed to encrypt those documents.

**Test.** `TestABackupShowsNoSecretOfADomain` is marked.
