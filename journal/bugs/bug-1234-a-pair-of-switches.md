# Bug 1234: with a pair of switches as a VTEP, no rack becomes safe to power off

**Found by** an independent reading of Ferry against switches' manuals. Paired switches speak BGP from their own addresses, and share a third for VXLAN.
With two addresses a speaker got 4 type-2 routes and no type-3 route, and the drain exited 4.

**Cause.** A session's address was taken for the VTEP's: in choosing the tenants whose flood routes it gets, and in confirming.

**Fix.** A third party with no key in `--peer-keys` can have no session, so other speakers must feed it. Every third party with a key counts as one of them.
All get the flood routes of its tenants, and it has confirmed when all of them have.

| Option | Why not |
| --- | --- |
| `ferry host add` lists a VTEP's speakers. | One more thing to get wrong, and a wrong list calls a rack safe too soon. Every speaker is awaited anyway, so the list would gain nothing. |
| A reflector vouches for whatever has no key there. | While keys are being added, or with several pairs, the VTEP may have a session at another reflector, and lag there. So the client decides, from all reflectors' lists. |
| A reflector sends its list as soon as it is asked. | The pruning of tombstones takes any first answer to mean that the reflector has the routes. |

The price is that a leader which has never heard from one reflector cannot confirm such a VTEP.

**Also.** The reflectors answer a route refresh, at most once a second for each peer. A setting for the AS turned out to be needless: a reflector lets a third party send its OPEN first, and joins that AS.
That also suits fabrics in which each leaf has an AS of its own.

**Tests.** `TestASwitchOfAPairFollowsADrain` runs FRR with all three. `TestAKeylessVTEPHasItsRoutesOnceEverySpeakerHas` has the cases in which the VTEP must not count. No real switch was tried.
