# Bug 527: `resume --retry` reopens a rack whose command failed

Fixed. An independent review of maintenance found it.

**How it showed.** The retry was given up, because the hosts were off or the rollout was cancelled. The half-patched rack opened, and took a VM.

**Cause.** A retry began as a first drain does, and a first drain that is given up reopens its rack.

**Fix.** The record says that the rack is retried, and such a rack goes back to `failed`.

**Cost.** None.

**Tests.** `TestARetryThatIsGivenUpLeavesItsRackClosed`.
