# Bug 2113: a start by hand on another host is refused if it has many images

**Found by** [the histories](../one-rule-for-boots.md#the-histories), once they started domains by hand on another host.

**How it showed.** `virsh create` was refused with "XML syntax error on line 1: unexpected EOF", for a domain with about seven images.

**Cause.** The controller cuts each text from a host to 2 kB, so that it is fit to print. It did that to the XML of the start's disks. The first guess was that network disks were encoded wrongly.

**Fix.** That field passes whole, up to its own limit of 128 kB. Nothing prints it. It costs nothing.

**Test.** `TestTheDisksOfAStartAreNotCutShort`.
