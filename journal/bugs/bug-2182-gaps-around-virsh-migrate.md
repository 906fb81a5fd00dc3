# Bugs 2182 and 2185: gaps around `virsh migrate`

**Found by** an independent review of claims.

**2182, open.** The hook's `migrate` call leaves a note that lets the next `prepare` pass as a handover. An offline migration has no `prepare`, so for a minute a start that does not pass the door takes the note.
libvirt tells the hook neither that a migration is offline nor that a `prepare` is a migration's. Binding the note to the daemon's thread, as in [bug 2187](bug-2187-a-start-while-a-move-is-admitted.md), would only narrow it, since threads are used again.
Checking the job in the status file, before the guest runs, is left to try.

**2185, fixed in part.** The source's note of a migration was in `/run`, so after a reboot the leader confirmed the claim while the destination's agent was down. The note is now on the disk, which costs one flush.
A host that has only borrowed the claim still writes no such note, so its loan ends when the guest has left it. The leader should keep that as a loan to an unknown host.

**Tests.** `TestTheNoteOfAMigrationOutlastsABoot`. The open cases have none yet.
