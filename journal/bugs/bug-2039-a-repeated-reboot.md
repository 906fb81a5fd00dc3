# Bug 2039: a repeated `StopVMs` reboots twice

**Fixed.** An independent review of the connectors found it.

**How it showed.** A client's connection broke, and it asked again with the same `sequences`, as the API's page says. The guest rebooted twice.

**Cause.** The controller obeyed `sequences` only with the header `Ferry-Repeated`, which only the Go client sends.

**Fix.** A reboot is done if the VM's sequence has passed the caller's, and a reboot has succeeded since that sequence.

**Cost.** Two operators who read the same sequence share one reboot.

**Test.** `TestARebootWithItsSequenceIsNotRepeated`, which failed without the fix.
