# Bug 2163: as a move begins, a read-only client is told that a domain has no snapshots

**State:** open. No fix has been tried.

**How it showed.** An independent review of libvirt's clients listed a domain's five snapshots every 2 ms, on libvirt's read-only socket. As the move began, up to 32 answers had fewer, and no error.

**The cause.** libvirt begins no migration of a domain that has snapshots, so the source hides their records for that call. The door holds such questions back meanwhile, but it stands only at the read-write socket.

**What is left to try.** Put the door at the read-only socket too.
