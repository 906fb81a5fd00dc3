# Bug 105: two tenants can share a route distinguisher

**State:** fixed.

**How it showed.** An independent review put two tenants behind FRR. One got none of its server's broadcasts, and no unicasts either if two VMs had the same addresses. `ferry audit` found nothing wrong.

**Cause.** A distinguisher was the host's address and 16 bits made from the VNI's 24. To another speaker, two tenants' routes with the same one were one route. Among 300 tenants, the chance of such a pair is a half.

**Fix.** The VNI's first byte is folded into the first byte of the address, so no two tenants of a host share a distinguisher. The 56 bits of both do not fit in its 48. So two type-2 routes could still collide, but only for
VMs with the same MAC and IP, in two tenants of such a pair, on hosts whose addresses differ in their first byte alone.

**Cost.** Other speakers show distinguishers that no longer begin with the host's first byte. While only one reflector of a pair is upgraded, they hold each route under both. Ferry's own nodes ignore distinguishers.

**Test.** `TestNoTwoTenantsShareADistinguisher`. `TestAMoveOnTheWire` has the new byte.

**Review.** An independent review repeated the case with FRR. Both tenants got every broadcast and unicast. While the reflectors were upgraded one at a time, FRR gained the missing routes, and dropped a deleted VM's.
