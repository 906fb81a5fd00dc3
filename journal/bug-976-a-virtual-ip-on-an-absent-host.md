# Bug 976: a host that was away keeps a revoked virtual IP

**Fixed.** An independent review of clients found it, and bug 977.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 976 | `--revoke` failed while a host was cut off. The address was then listed as gone, and kept working. | Only the command told the host. | The leader goes on trying until the host obeys. |
| 977 | The command failed for a VM on a dead host, and again after the `host down` that it advised. | It asked every host. | It passes over a fenced host, and one that is declared down unless it revokes. The advice is now to fence the host. |

A new leader does not know what is owed, so if the leader changes before the host is back, the operator must still repeat the command, as its error says.

**Cost.** One goroutine for each VM that is owed.

**Test.** `TestAHostThatWasAwayHearsOfARevokedVirtualIP`, which failed without the fixes, and passed 20 times under load.
