# Bug 1231: the forwarder does not load before Linux 6.9

**Found by** an independent reading of Ferry against the kernel's source. Ubuntu 24.04 has Linux 6.8.

**Cause.** `from_vm` and its callees used exactly the 512 bytes of stack that eBPF allows. Until 6.9 the verifier rounds each function's frame up to 32 bytes, which made that 544.

**Fix.** `answer_solicitation` looks its network up through `find_network`, and no longer has an inlined copy of the lookup's buffers.

**Test.** `TestTheForwarderLoadsOnTheGuestsKernel` runs `ferry doctor` on Debian 12's 6.1 under emulation, and failed without the fix. Neither 6.7 nor 6.8 was tried.
