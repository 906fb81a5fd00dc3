# Bug 886: a plain drain counts on copies that break a spread

**Fixed.** It was a lead of an independent review of maintenance.

**How it showed.** A preparation had `--ignore-spread`. A drain without that flag was accepted, although its VM had nowhere to go.

**Cause.** `CanTakeOver` judged the spread by the preparation's overrides.

**Fix.** A job takes over such a copy only if it may ignore the spread too.

**Cost.** That drain is refused, or copies the VM to another host.

**Test.** `TestADrainCountsOnNoCopyThatBreaksASpreadWhichItMustKeep`, which failed without the fix.
