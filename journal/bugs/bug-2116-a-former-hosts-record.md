# Bug 2116: a former host refuses a domain's true image

**Found by** [the histories](../one-rule-for-boots.md#the-histories), with seed 3.

**How it showed.** A domain moved, got a snapshot, and was stopped. Seconds later `virsh create` on its former host was refused, although it named the overlay.

**Cause.** The former host had yet to forget the domain, so its hook judged the start by the record from before the move, after the owner had passed it.

**Fix.** The hook leaves the images to the owner when the ledger names another host, and the leader has given leave. Having the agent forget the domain first was rejected: that undefines it, and libvirt has it locked for the hook. It costs nothing.

**Test.** The histories, with `-history-seed 3`.
