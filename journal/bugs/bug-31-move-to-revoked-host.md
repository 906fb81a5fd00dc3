# Bug 31: a VM is handed to a revoked host

**State:** fixed. A source that cannot hear of the revocation was bug 78.

**How it showed.** A move's destination was revoked in mid-copy. Twelve seconds later the source paused the VM and let go. The revoked host could neither
advertise the VM nor settle the move, so the VM answered nobody. A hostile host would also have had all its memory.

**The cause.** A move's connections checked for revocation only in their handshake. Calls and BGP sessions already watched for it.

**The fix.** Package `stream` closes a connection once the host at its other end is revoked, on both sides. That covers the link, the channels, a prepared
copy and a domain's stream. The handover takes it for a cut that never heals, so a source that has not let go keeps its VM, and gives the revocation as the reason.
A source that has already let go cannot know whether the VM ran. That VM is in doubt, and the runbook's steps for a host that has been broken into recover it.

**An independent review** reran the case in a lab, also with a source that reaches the store only through a relay (`TestRevokingADestinationAbortsItsMove`).
It found that a source which cannot hear of the revocation at all still finished its move. That was [bug 78](bug-78-unheard-revocation.md).

**The cost.** One idle goroutine for each connection.

**The tests:** `agent.TestNoVMIsHandedToARevokedHost` and `agent.TestARevocationEndsAPreparedMove`.
