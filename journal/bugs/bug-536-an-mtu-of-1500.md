# Bug 536: a host with an MTU of 1500 takes VMs that need 1550

**Fixed.** An independent review of clients found it. The drain exited 0, and the VM lost every full-size packet.

**Cause.** The check passed every network of 1500 or less, and looked only at the interface that has the host's address, which may be `lo`.

**Fix.** Every network is checked, against the links on the routes to up to four other hosts. Of a route's paths the narrowest counts. Of the hosts the widest counts, so that one peer behind a narrow link does not close the host. A port that exists is never checked again. A switch's MTU is still for `ferry doctor` to find.

**Cost.** A fleet that ignored the installation guide's 1550 must raise its MTU before VMs boot or move. A lab on several machines now gives its hosts at least 1550, and lets its trunks fragment.

**Test.** `TestAHostWithEthernetsDefaultMTURefusesTheDefaultNetwork`.
