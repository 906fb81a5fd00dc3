# Bug 49: an interrupted create lets the next VM have the same address

**State:** fixed.

**How it showed.** A caller gave up while the store held back its write. The next VM got the same address, and the first write then landed.

**Cause.** The controller let go of its lock while a write could still take effect.

**Fix.** Every write that gives out a name, an address, a network or a disk goes through `giveOut`. Its caller cannot interrupt it. If its outcome stays unknown, the leader ends its term, and the next election fences the write.

An independent review read each caller of `giveOut`, and found no write that escapes it.

**Cost.** A write that gets no answer for 15 s costs an election.

**Tests.** `TestAnInterruptedCreateKeepsItsAddressFromTheNext`.
