# Bug 909: a list that cannot be written exits 0

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** A list exited 0 although its text could not be written.

**Cause.** The error was dropped.

**Fix.** A verb does its work, and then fails.

**Test.** `TestAListThatCannotBeWrittenFails` failed without the fix, and passed 20 runs under load.
