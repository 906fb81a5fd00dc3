# Bug 513: a confirmed `virsh define` is lost in a move

**State:** fixed. The first fix left [bug 630](bug-630-an-edit-races-with-the-definition.md) on the destination, and made [bug 730](bug-730-a-snapshot-that-waited-is-not-saved.md).

**How it showed.** An independent review of the connector to libvirt defined a transient domain on its source, after the guest had been sent. libvirt confirmed that, and neither host kept the definition.

**Cause.** `virsh define` waits for no job. Ferry makes it fail for a persistent domain that has been sent, but not for a transient one, and then removed whatever definition the source had.
The destination had the same mistake: Ferry overwrote a definition that came while QEMU started, and removed a later one if the attempt failed.

| Option | Result |
| --- | --- |
| Make the command fail for a transient domain too | Not safe. After a failed first definition, libvirt drops the domain from its list, though its QEMU runs. |
| **Remove only a definition that the move has carried** | Chosen. The marker says that the domain moves as a transient one, so this holds after a power cut too. |

A definition that comes before the release ends the attempt, and the next one carries it. One that comes later stays on the source, exactly as if it had come after the move.
A destination refuses edits from before its QEMU starts until the guest is about to run.

**Cost.** A transient domain's marker is written twice.

**Test.** `TestNoCommandInAMoveLosesTheGuestOrAChange`.
