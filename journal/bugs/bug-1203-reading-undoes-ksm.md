# Bug 1203: reading a domain's memory undoes KSM

**Fixed.** An independent comparison with the kernel's source found it.

**How it showed.** A process with 128 MiB of identical pages took 6 MiB, and 134 MiB once Ferry had read it. So a preparation could run an overcommitted source out of memory.

**Cause.** `process_vm_readv` pins pages, and the kernel unshares a merged page to pin it.

**Fix.** While `/proc/PID/ksm_merging_pages` is not zero, private memory is read through `/proc/PID/mem`. That takes 270 ms of CPU for each GiB against 131, so other domains keep the old call.
Shared mappings keep it too: KSM never merges them, and `/proc/PID/mem` would read a device's registers.

In an emulated machine with Linux 6.12, the same process now still takes 6 MiB after a profile and after a whole read.

**Test.** `TestMergedMemoryIsReadWithoutPinning` checks the other way of reading. No test turns KSM on, since that is a setting of the whole machine.
