# Bug 860: a local disk that is a pool's volume cannot move

Fixed. It was a lead of an independent review of local disks.

**How it showed.** A domain with `<disk type='volume'>` was refused, running or stopped.

**Cause.** The destination looked the volume up before it had been copied, and libvirt knows only the volumes of a pool's last refresh.

**Fix.** A volume that a `dir` or `fs` pool lacks now has the path at which it would be. The destination refreshes the pool once the copy has its real name.
The source names each volume's path, so a pool of that name with another directory is refused. An unfinished copy is hidden again, as a file is.

At first only a move with a copy refreshed. An independent review showed that a shared volume which the destination had not listed then passed every check, and could not boot. Every arrival now refreshes. Only the review's script covers that.

**Cost.** One refresh of the pool, which then lists Ferry's hidden files too. The source's pool lists the old volume until its next refresh. The destination's agent must be upgraded first.

**Test.** `TestALocalDiskThatIsAPoolsVolumeMoves` failed without the fix.
