# Bug 976: a host that was away keeps a revoked virtual IP

Fixed. An independent review of clients found it.

**How it showed.** `--revoke` failed while a host was cut off. The address was then listed as gone, and kept working.

**Cause.** Only the command told the host.

**Fix.** The leader goes on trying until the host obeys.

A new leader does not know what is owed, so if the leader changes before the host is back, the operator must still repeat the command, as its error says.

**Cost.** One goroutine for each VM that is owed.

**Test.** `TestAHostThatWasAwayHearsOfARevokedVirtualIP`, which failed without the fixes of bugs 976 and 977, and passed 20 times under load.
