# Bug 1022: a preparation with --ignore-spread would take 1000 hours

**Fixed.** The simulation found it, with seeds 5000001726 and 5000002340 at dd4ff6cf.

**How it showed.** A preparation with `--ignore-spread` was refused, because it "would take about 1000h".

**Cause.** A VM that may join its spread group waits for the group's stricter VMs, which could not start after it. Copies made ahead were exempt, since they never arrive. So the overridden copy could begin first, and keep the other out for ever.

**Fix.** Such a copy waits until the stricter ones have begun. With that change both seeds pass at dd4ff6cf.

**Cost.** None.

**Test.** `TestAPreparationThatIgnoresSpreadCopiesEveryVM` failed without the fix.
