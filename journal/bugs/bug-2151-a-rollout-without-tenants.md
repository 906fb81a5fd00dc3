# Bug 2151: a rollout fails every healthy host if no VM is on a tenant's network

**State:** fixed.

**How it showed.** An independent review of the core rolled out a fleet whose domains were all on the operator's own bridges. The canary "gets no VXLAN packets", and so no rollout could finish.

**Cause.** The fix of [bug 1233](bug-1233-the-operators-own-vxlan.md) leaves the tunnel down until it is needed, but the trial of a host's paths still expected its test frame.

**Fix.** A host says whether its tunnel should be up, and the frame is expected only if both ends say so.

**Cost.** A fleet with no tenant's VM learns nothing of its VXLAN paths from a rollout.

**Test.** `TestARolloutTriesThePathsThatItsHostsUse`.
