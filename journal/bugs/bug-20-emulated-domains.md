# Bug 20: an emulated domain is committed with other memory

**State:** fixed.

**How it showed.** After a move of an emulated Linux guest, 23 to 53 pages differed between the two paused QEMUs. The move was committed.

**The cause.** QEMU 7.2 misses writes of a guest that it emulates, and Ferry does not verify a domain's memory.

**The fix.** The dry run and both keepers refuse a domain whose type is not `kvm`. Labs have no KVM, and give their agents `--move-emulated-domains`.

Comparing both memories was considered. It took 0.2 to 0.7 s for 250 MiB, which no pause can hold. So under KVM a domain's memory still depends on QEMU's copy, as [the promises](../../docs/promises.md#libvirts-domains) say.

**The cost.** An emulated domain must be shut down to leave its host.

An independent review looked for a way round the refusal, on either host, and found none but a keeper of 0.1: see [bug 17](bug-17-autostart-before-settling.md).

**Tests.** `TestADomainArrivesWithTheSameMemory`.
