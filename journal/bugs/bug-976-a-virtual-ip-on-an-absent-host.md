# Bug 976: a host that was away keeps a revoked virtual IP

Fixed. An independent review of clients found it.

**How it showed.** `--revoke` failed while a host was cut off. The address was then listed as gone, and kept working.

**Cause.** Only the command told the host.

**Fix.** The leader goes on trying until the host obeys.

**Cost.** Two writes for each VM that is changed, and one listing a second.

**Test.** `TestAHostThatWasAwayHearsOfARevokedVirtualIP`, which failed without the fixes of bugs 976 and 977, and passed 20 times under load.

**A new leader** at first did not know what was owed. A notice is now stored before the change, and removed once the host has obeyed (`TestANewLeaderTellsAHostOfARevokedVirtualIP`).
