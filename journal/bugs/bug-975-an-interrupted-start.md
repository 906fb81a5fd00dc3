# Bug 975: an interrupted start leaves its VM `lost`

**Fixed.** An independent review of clients found it. Ctrl-C during `ferry vm start` left a VM that had been stopped `lost`, which raises an alert.

**Cause.** The start was cancelled after the record had ceased to say `stopped`, and before the boot.

**Fix.** Once it has passed its checks, a start goes on without its caller, as a create and a reboot do.

**Cost.** Ctrl-C no longer calls such a start off. `ferry vm stop` does.

**Test.** `TestAStartThatHasBegunOutlastsItsCaller`, which failed without the fix, and passed 20 times under load.
