# Bug 43: a host's new address leaves its VMs deaf

**State:** fixed.

**How it showed.** An independent review gave a host with a VM a higher address. The VM was `running`, nobody could reach it, and no host was safe to power off until an audit.

**Cause.** The VM's sequence did not rise, so it named two places, and the lower address won the tie. The reflectors did not work a host's routes out again when its address changed.

**Fix.** They now do. An agent reports that one of its routes has lost such a tie, and the leader also notices the change in the host's record. Either starts the repair of
[bug 41](bug-41-stale-routes.md), which gives the VMs higher sequences.

An independent review read the fix for a repair that races a move, or a new leader that misses the sign, and found neither.

**Cost.** One audit for each change of address.

**Test.** `TestAHostsVMsFollowItsNewAddress`.
