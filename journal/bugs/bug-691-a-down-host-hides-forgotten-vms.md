# Bug 691: after a restore, `host down` makes a host with forgotten VMs safe

**Fixed.** An independent review of the core found it, checking each promise. A VM that was newer than the backup ran on a host whose agent was dead. After `ferry host down`, its rack was called safe, with no warning.

**Cause.** The check passed over every silent host that is declared down, and took its warning from the ledger, which had forgotten the VM.

**Fix.** While the store recovers, such a host is probed, and blocks if its kernel answers. The first try asked for `--fenced` instead. That broke the documented restore, in which an operator repeats a plain `ferry host down` for a rack that is off.

**Cost.** A probe in each check of such a host.

**Test.** `TestAHostThatIsDeclaredDownHidesNoForgottenVM`.
