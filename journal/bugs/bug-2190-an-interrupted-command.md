# Bug 2190: after a second Ctrl-C, a rack reopens while its command still runs

**Fixed.** An independent review of the fix of [bug 2012](bug-2012-a-rack-reopens-under-its-command.md) found it.

**How it showed.** An operator interrupted twice. The shell ended, but a child that ignored SIGTERM went on. `ferry undrain --return` exited 0, and the child's reboot lost a VM.

**Cause.** That fix took every reported failure for proof that the command was over.

**Fix.** The terminal reports a command as cut short if Ferry has ended it, a signal has, or its exit code is above 128. That includes the 255 of an `ssh` that has lost its host. Such a rack waits for its reboot, or for `--command-ended`.
Waiting for the process group was rejected, since the remote half of an `ssh` is in none.

**Cost.** That flag, after an `ssh` that could not connect at all.

**Tests.** `TestOnlyACommandThatEndsByItselfIsKnownToBeOver` and `TestACommandThatIsCutShortProvesNothing`.
