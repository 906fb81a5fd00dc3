# Bug 888: admission ignores the limit of a memory cgroup

**Fixed.** It was a lead of an independent review of the fixes.

**How it showed.** By reading. A destination took a copy that fitted the machine's free memory, although the cgroup of its VMs had no room for it.

**Cause.** It read only `MemAvailable`.

**Fix.** It also reads the tightest limit above `machine.slice`, or above init's cgroup without systemd. The lab had that code, which is now in package `cgroup`.

**Cost.** A few more files are read for each copy. A limit on a domain's own partition, below that slice, is not seen.

**Test.** `TestTheTightestLimitAboveAGroupSetsItsRoom` reads a made-up tree of cgroups.
