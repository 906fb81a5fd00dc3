# Bug 81: a domain is sent again and again to a host that refuses it

**State:** fixed.

**How it showed.** In [the audit](../audit-results.md), a domain's first attempt was slow to begin, and the job chose another destination, which had no libvirt.
That host refused it eight times, and the move ended `aborted`, although the first host would have taken it (P53). A drain would have gone on so until its deadline.

**The cause.** A source tells the controller whether another destination might do better. It did not say so when the destination's libvirt had refused the domain.
The controller therefore went back to the same host, as it does for the memory that an aborted move leaves there.

**The fix.** That refusal counts as a failure of the destination, as every other refusal of an offer does. It cost nothing.

**The test:** `TestADomainThatOneHostRefusesGoesToAnother`.
