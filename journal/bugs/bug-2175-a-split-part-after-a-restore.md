# Bug 2175: after a restore, a host of a split part gets its command again

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** A part was split, and one of its two hosts had its command. A backup from before the split was restored, and the command ran for both hosts.

**Cause.** The checkpoint was searched for the part's name, which the split had changed. And one reboot of two is no majority.

**Fix.** A part in doubt counts as having had its command if any of its hosts is in the checkpoint, has rebooted, or runs other software.

**Cost.** The part's other hosts are left out too, and named at the end.

**Test.** `TestARestoreRepeatsNoCommandOfAPartThatWasSplit`.
