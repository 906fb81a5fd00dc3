# Bug 2193: one bystander that cannot probe blocks every fence

**State:** fixed.

**Found by.** An independent test of the fixes to fences.

**How it showed.** A host alone in its rack had a `prohibit` route to a dead host. No command could then fence that host, although its status was off.

**Cause.** The fix of [bug 2009](bug-2009-a-probe-that-did-not-finish.md) needed a finished probe from every rack that lends a prober, whatever else was known.

**Fix.** The status `off` stands in for a probe that fails, and never for one that hears the kernel. A host of another rack that itself reports its failure, three times, is done without if a further rack has finished. A timeout still proves nothing.

**Cost.** Without a fence agent, one rack fewer may have looked for the kernel.

**Test.** `TestAHostThatCannotProbeBlocksNoFenceThatHasOtherProof`.
