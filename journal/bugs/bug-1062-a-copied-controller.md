# Bug 1062: a controller that is rebuilt from a copy admits revoked operators

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** The control machines were rebuilt from a backup, and one controller from a copy of its directory. An operator who had been revoked since both were taken made a token for a new name, before any host had reported.

**Cause.** [The gate of bug 155](bug-155-revocations-and-rebuilt-machines.md) took any `revoked.json` for a current one.

**Fix.** At each start a member or a controller notes its directory's inode and time of birth, in the file `directory-id`. In a copy those differ, and the daemon waits for the hosts' lists as a rebuilt one does.
To go by an empty data directory was considered, but every wipe of the store would then lock operators out until the hosts had reported.

**What stays.** An image of the whole disk is not noticed. Nor is a copy from before the daemon's first start under this release. [`ferry init --authority`](bug-1061-lost-control-machines.md) is safe with either, since it leaves the old file out.

**Cost.** A daemon whose directory has been copied reads the ledger once before it admits people.

**Test.** `TestACopyOfADaemonsDirectoryMayLackRevocations` failed without the fix. The review's script passed its one run.
