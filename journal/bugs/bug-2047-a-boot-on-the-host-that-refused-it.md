# Bug 2047: a boot is tried again on the host that has just refused it

**State:** fixed.

**How it showed.** `TestANewGuestPassesOverAHostWhoseQEMUCannotRunIt` failed the gate three times. An independent review of the gate repeated it, in 5 runs of 40.

**Cause.** If a poll fell into the start that a host then refused, that host's last report said that it was starting the VM. Ferry booted there again, and a second refusal is final. Besides, a fit host that had missed one poll was not asked.

**Fix.** A report of a start does not count after that host's refusal. If no host is fit, the silent ones are polled and the search is repeated.

**Cost.** A boot that no host can take waits for one poll of up to 64 silent hosts.

**Tests.** `TestAVMPassesOverAnUnfitHostThatIsLastKnownToBeStartingIt` and `TestAVMPassesOverUnfitHostsToOneThatIsOnlySlow`. Each failed three times of three without the fix.
