# Bug 967: a deleted external VM keeps its port

Fixed. An independent review of clients found it.

**How it showed.** An external VM's interface was renamed, and the agent restarted. The VM was listed as `disconnected`, and could still send into its tenant after `ferry vm delete`.

**Cause.** The new agent looked for the interface by name, and gave the VM up. Nothing closed the port that the kernel still had.

**Fix.** The forwarder also looks for the port by the VM's MAC. It adopts the renamed interface. If another interface has taken the name, it closes the old port and attaches that one.

**What stays.** A port that an earlier agent has already given up stays open until its interface is removed.

**Test.** `TestARenamedInterfaceLeavesNoPortBehind`. Both its cases failed without the fix.
It passed 20 runs under load.

**The first fix went by the index alone.** An independent review had it adopt a stranger's interface with the same index. An interface must now still have Ferry's program, or its port is closed. `TestAStrangerWithAPortsIndexIsNotAdopted` failed without that.
