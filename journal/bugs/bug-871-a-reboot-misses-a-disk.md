# Bug 871: a reboot leaves a sound domain off if one of its files has gone

Fixed. The fix of [bug 800](bug-800-a-restart-boots-a-replaced-image.md) caused it, and an independent review of that fix found it.

**How it showed.** A hook of libvirt's unmounted the domain's volume, or a backup deleted its overlay during the shutdown. The reboot left the domain off.

**Cause.** The check after the shutdown required every path to lead to the file that it had led to before.

**Fix.** The check passes over a file that is missing, or that the next boot does not name.

**Test.** `TestARebootKeepsTheWritesOfABackupsOverlay`. The row "storage that a hook has to mount" of `TestABootHasTheImagesThatQEMUWroteLast` fails if a missing file is refused.
