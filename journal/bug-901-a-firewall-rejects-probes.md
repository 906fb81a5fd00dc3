# Bugs 901 and 902: a firewall's rejection is taken for the wrong machine's

Fixed. An independent review of [the fence](bug-640-a-false-fence.md) gave the lead for 901, and reading it led to 902. A lab showed both.

**How they showed.** 901: a neighbour's firewall rejected port 7408, and a host without power could not be fenced.
902: a live host's own firewall rejected all TCP as "administratively prohibited". `ferry vm start --fenced` booted a second copy of its VM.

**Cause.** A probe went by `connect`'s error number. "Port unreachable" gives `ECONNREFUSED` whoever sends it, and "prohibited" gives `EHOSTUNREACH`, as a dead host does.

**Fix.** A probe reads the sender of an ICMP error from the socket's error queue. The host is alive if it is the sender, and otherwise the error says nothing.

**What stays.** A firewall on the way that answers in the host's name, as with a TCP reset, cannot be told from the host. The refusal names the prober whose path has it.
A host whose ICMP errors come from another of its addresses looks silent.

**Cost.** A second file descriptor for each connection of a probe.

**Test.** `TestAFenceGoesByWhoseFirewallRejectsItsProbes`. Each half failed without the fix.
