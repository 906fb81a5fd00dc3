# Bug 565: a dead gateway is in no event, and not in the status

**Fixed.** An independent review of clients found it. A cordoned host that had only a tenant's router lost power, and nothing said so.

**Cause.** The controller and the command each had a rule that took "no memory used" for "empty".

**Fix.** Both call `Host.SeemsDead`, which counts external VMs unless the host is in a maintenance or declared down.

**Cost.** The API's `Host` has the field `external_vms`.

**Test.** `TestADeadGatewayIsReportedUnlessItIsInMaintenance`.
