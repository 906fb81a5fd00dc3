# Bug 188: SIGCONT overwrites QEMU's errno

**State:** fixed, for each guest from its next move or boot.

**How it showed.** While we hunted [bug 162](bug-162-a-copy-that-never-starts.md) with a stream of SIGCONTs, 3 of 227 QEMUs refused their own command line: "Parameter 'rx_queue_size' expects integer".

**Cause.** With `-serial stdio`, QEMU handles SIGCONT by setting its terminal's modes again. Ferry's console is a socket, so that call fails, and the handler does not restore `errno`.
The interrupted code then sees the wrong error. We inferred this from the symptom and from our knowledge of QEMU, and the fix bears it out. It matters beyond a start, because a throttle sends a running QEMU a thousand SIGCONTs a second.
An `EAGAIN` on the monitor's or the disk's socket could then pass for a broken connection. We never saw that happen.

**Fix.** The keeper blocks SIGCONT in QEMU before its first instruction. A blocked SIGCONT still continues a stopped process. A console of QEMU's type `socket` would have worked too, but changes the command line that `test/released` records.

None of 326 launches failed after that, under the same signals.

**Test.** `keeper.TestNoSignalSpoilsTheStartOfQEMU`.
