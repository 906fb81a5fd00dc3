# Bug 3: a move crashes its source's QEMU

**State:** fixed, for every keeper that this version starts.

**How it showed.** In an independent audit, a guest's QEMU stalled for three seconds about ten seconds into a move, and died of SIGSEGV. The VM was lost.

**Cause.** The keeper connected its flusher to QEMU's NBD server as a move began, but shook hands only at the first flush. QEMU allows ten seconds for a handshake.
QEMU 7.2 crashes if it then cannot send its answer to the option "export name".

**Fix.** The flusher connects only when it flushes, and shakes hands at once. It uses the option "go", whose failure QEMU survives, so a stall inside the handshake does no harm either.
A flusher whose connection has broken makes another. One whose commands QEMU has not answered yet is kept.

An independent review played the audit's story of the stalled QEMU again, and looked for a flusher that stays half connected. It found nothing.

**Cost.** None. A keeper that 0.1.0 started keeps its old code until its guest has moved once. It runs that risk only if its disk has never left the served path, as in the first second after a boot or a move.

**Tests.** `TestAQEMUThatStallsInAMoveSurvives` and `TestQEMUSurvivesAHandshakeThatIsCutShort`.
