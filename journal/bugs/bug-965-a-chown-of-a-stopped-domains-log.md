# Bug 965: `chown -R` keeps a stopped transient domain from starting

**Fixed.** An independent review found it, and [bug 694](bug-694-a-log-that-cannot-be-written.md)'s fix had caused it. After a `chown -R` of the images, `ferry vm start` asked for `--new-disk`.

**Cause.** Ferry distrusts a log whose inode has changed since its last entry. A live agent then makes another, but it cannot for a domain that libvirt has forgotten.

**Fix.** The agent repeats the mark as a closing entry, once it finds the domain gone and the mark still good. No QEMU writes such a log, so a later change of its inode hides nothing.

**What stays.** A `chown` between the domain's end and the agent's next description, normally seconds, still needs `--new-disk`.

**Test.** `TestAChangeOfALogsOwnerMattersOnlyUntilItsDomainHasEnded`.

**Runs.** The test failed without the fix, and passed 20 runs under load. The review's script passed once.
