# Bug 888: admission ignores the limit of a memory cgroup

**Fixed.** It was a lead of an independent review of the fixes.

**How it showed.** In a lab, a destination was in a cgroup of 1,100 MiB, and ran a VM of 800 MiB. With 8d6a4501 it took a copy of 512 MiB, and the kernel killed two processes. With the fix it refused the copy. Each was run once, with cgroups of version 1.

**Cause.** It read only `MemAvailable`.

**Fix.** It also reads the tightest limit above `machine.slice`, or above init's cgroup without systemd. The lab had that code, which is now in package `cgroup`.

**Cost.** A few more files are read for each copy. A limit on a domain's own partition, below that slice, is not seen.

**Test.** `TestTheTightestLimitAboveAGroupSetsItsRoom` reads a made-up tree of cgroups.

**Without the fix.** An independent review had the reader ignore limits, and that test failed. But package `localvm` passed with the old admission, which never asks. `TestNoCopyIsStagedBeyondItsCgroupsLimit` now fails then.
