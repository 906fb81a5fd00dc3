# Bug 350: the case `tiny` gave Ferry a Linux guest

**Fixed.** `ferry bench qemu tiny` built the tiny guest for QEMU's trials, but did not pass that choice to the lab that runs Ferry's. Ferry therefore moved Linux with two vCPUs and all of its 1 GiB in use, while QEMU moved 256 MiB with no operating system.

**Every figure for Ferry and the tiny guest from before this fix is of the wrong guest.** That includes 26 to 32 ms in [the quiet runs](../quiet-runs-of-the-engine.md), and the silences of hundreds of milliseconds that [we put down to crowded cores](../qemu.md#a-tiny-guest-and-qemu-10-with-tls). Those include the emulator translating Linux again.

We found it in a move's report, which said that the first pass had sent 1,056 MB. The test had checked only that both contenders moved a guest. `TestFerryAndQEMUWithTLSBothMoveTheTinyGuest` now also checks how much Ferry sent.
