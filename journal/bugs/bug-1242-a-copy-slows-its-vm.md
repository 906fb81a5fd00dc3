# Bugs 1242 and 1243: a VM is silent or slow during its copy

**Narrowed.** An independent study of the silence found both.

**Causes.** The agent outweighed vCPUs, and was often real-time. A move and a profile unmapped the VM's huge pages. Nothing counted the faults of tracking against `max_slowdown`.

[What a copy costs a running VM](../tracking-faults.md) has the fixes, their figures and what is open.
