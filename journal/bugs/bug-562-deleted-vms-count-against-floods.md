# Bug 562: the limit on broadcasts counts deleted VMs

**Fixed.** An independent review of clients found it. A tenant that had shrunk from 502 VMs to two got a fifth of its broadcasts.

**Cause.** A frame was charged for every number that a member had ever had.

**Fix.** A new table holds each tenant's count of unused numbers, and a hundred of those cost as much as one copy. Renumbering the members could have lost or doubled a frame. A new field in the tenant's entry would have been misread by the last release's programs, which stay on their ports for a moment of an upgrade.

**Cost.** One lookup for each broadcast.

**Test.** `TestDeletedVMsDoNotCountTowardsTheLimitOnFloods`.
