# Bug 559: pinned vCPUs lose their shape, and a boot overrides the hook's pins

**Fixed.** An independent review of the connector to libvirt found it.

**How it showed.** A vCPU that needed another CPU got one from its sibling's pool, or its emulator's, although others were free. `ferry vm start --at` replaced a CPU that the move hook had chosen.

**Cause.** Only other domains' CPUs counted as taken. A boot reserved CPUs a second time, without the note that the hook had chosen them.

**Fix.** The choice leaves out the CPUs of the domain's other threads, and uses them only if nothing else fits, so no host is newly refused. The boot passes the note on.

**Cost.** None.

**Tests.** `TestABootKeepsTheCPUsThatTheMoveHookHasChosen` failed without the fix. `libvirt.TestAVCPUKeepsClearOfItsDomainsOtherThreads` covers the choice.
