# Bug 87: a dead move of a domain holds up its whole spread group

**State:** fixed.

**How it showed.** An independent review found it by reading. If a host died while it was sending a libvirt domain of a spread group, no other VM of that group could be moved, from any host, until that host came back.
A drain ended `partial`, and said only that the moves could not start in time.

**Cause.** Such a group moves one VM at a time, and a move counted until the ledger had closed it. Only its source or an operator can close it.

**Fix.** A move no longer counts once its source is silent and its destination has said that it discarded the copy, or its VM is lost. A copy that is merely missing is not enough, since the source may yet stage it.

**Cost.** None.

**Test.** `TestADomainWhoseSourceHasDiedHoldsUpNoOtherOfItsGroup`. It has not been played with real domains.

An independent review read the fix, and found nothing.
