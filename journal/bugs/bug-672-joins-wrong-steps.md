# Bug 672: `ferry join --addr` prints steps that leave the host unreachable

**Fixed.** An independent review of the operator's tools found it.

**Cause.** The text was older than `ferry host readdress`.

**Fix.** It names that command, as the runbook does.

**Cost.** None.

**Test.** `TestJoiningAgainKeepsAHostsSettings` now asks for that command.
