# Bug 44: a dead port hides its VM's route

**State:** fixed.

**How it showed.** In an independent review, a keeper was stuck while its agent restarted, and then died. Its VM was started on another host, and no client on the old one could reach it. The audit was clean.

**Cause.** The port's entry stayed in the kernel, which prefers a port to a route. Only a starting agent removed the entries of interfaces that had gone.

**Fix.** A frame for a port whose interface has gone follows the route. The agent also removes such entries every 2 s, so an audit has none to find.

An independent review read the fix for a sweep that removes a new port's entry, and found none.

**Cost.** None.

**Test.** `TestACopyThatWasNeverAdoptedDoesNotHideItsVMsRoute`.
