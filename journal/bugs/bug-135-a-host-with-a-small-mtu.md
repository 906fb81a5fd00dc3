# Bug 135: a VM is placed on a host whose MTU is too small

**State:** fixed.

**How it showed.** An independent review lowered one host's MTU. `ferry vm create` and `ferry vm start` chose that host for a tenant with large packets, and failed with its refusal, although another would have done. So did every repeat.

**Cause.** A move asks its destination beforehand, but that needs a record. Placement knew nothing of MTUs.

**Fix.** Each host reports its link's MTU, and placement prefers those that can carry the tenant's (`controller/site/site.go`). The report only ranks hosts: the refusal is still the host's own.

**Cost.** An agent reads its MTU every two seconds, and its status has the new field `link_mtu`. A host can still be chosen, and refuse, for a few seconds after its MTU has changed, or if its agent is of an earlier release.

**Test.** `TestAVMBootsOnAHostWhoseLinkIsLargeEnough`.
