# Bug 1213: after a power cut of the control plane, one dead host keeps every rack from being safe

**Fixed.** An independent review of grey failures found it.

**Cause.** A restarted reflector has no route for a record of an earlier incarnation until the VM's host claims it. It confirms no endpoint while it lacks a moved VM's route, and the check then blamed the reflectors.

| Option | Result |
| --- | --- |
| Do not ask for a silent host's routes, unless the VM has left the rack in question | Considered. A new leader does not know where a VM came from, so it would either stall as before or call a rack safe to which some endpoint still sends. |
| **The controller vouches for such routes once the store is known to have lost nothing** | Built. The endpoints then really confirm them. A reflector takes only a route that its own mirror has, under the same incarnation. |

If the store may have lost writes, the check still blocks, and names the silent host.

**Tests.** `TestADeadHostKeepsNoRackUnsafeAfterALosslessRestart`, `TestAfterARestoreTheCheckNamesTheHostWhoseRoutesAreMissing` and `TestAControllerVouchesForTheRouteOfADeadHost`.
