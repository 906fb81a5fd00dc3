# Bug 36: a removed host stays admitted wherever an agent was down

**State:** fixed.

**How it showed.** An independent review removed a host while another's agent was down. That other host went on taking VXLAN from the removed address until it rebooted.

**Cause.** An agent expelled only what an earlier list in the same process had.

**Fix.** Once a new agent has the list of hosts and a whole table, it expels each address in the kernel that is neither listed nor the host of a route. A host that a restored store has forgotten has routes if it has VMs, and so stays.

An independent review read the fix for a true host that stays shut out, after a wipe or by a reflector that is behind, and found none.

**Cost.** None.

**Test.** `TestAHostThatIsRemovedWhileAnAgentIsDownIsShutOut`.
