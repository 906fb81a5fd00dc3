# Bug 901: a neighbour's firewall keeps a dead host from being fenced

Fixed. An independent review of [the fence](bug-640-a-false-fence.md) gave the lead, and a lab showed it.

**How it showed.** A neighbour's firewall rejected port 7408, and a host without power could not be fenced.

**Cause.** A probe went by `connect`'s error number. "Port unreachable" gives `ECONNREFUSED` whoever sends it.

**Fix.** A probe reads the sender of an ICMP error from the socket's error queue. The host is alive if it is the sender, and otherwise the error says nothing.

**What stays.** A firewall on the way that answers in the host's name, as with a TCP reset, cannot be told from the host. The refusal names the prober whose path has it.

**Cost.** A second file descriptor for each connection of a probe.

**Test.** One half of `TestAFenceGoesByWhoseFirewallRejectsItsProbes`, which failed without the fix.
