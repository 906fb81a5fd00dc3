# Bug 2006: a refused restore becomes a cold boot

**Found by** an independent review of the connectors.

**What happened.** After a host's reboot, the hook refused `virsh restore`. The agent then booted the domain, which spoilt the saved memory.

**Cause.** The hook left every refused start to the agent, which can only make a plain one.

**Fix.** Only a plain start is left to the agent. The hook's `restore` call marks a restore from a file, and the door marks a start from an XML or a snapshot, or with flags. A client that goes round the door can still have `virsh start --paused` or a revert made as a plain start, which is bug 2184. Deferring only on the door's word or for an autostart flag is left to try. Deferring only autostarts was not chosen, since libvirt-guests resumes domains with `virsh start`.
It costs a repeated command after a host's boot.

**Tests.** `TestARefusedStartBecomesNoOtherKindOfStart`.
