# Bug 2174: during an upgrade, an unattended fence switches off a host that answers pings

**State:** fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** The controller was upgraded, and the hosts were not. A host's firewall dropped TCP, and Ferry cut its power.

**Cause.** An old agent ignored the request for pings and ARP, probed by TCP, and answered without an error.

**Fix.** The answer says which probe was made, and a neighbour that does not say so is no witness.

**Cost.** No host is switched off unasked until its neighbour's agent is upgraded.

**Test.** `TestFerryCutsPowerUnaskedOnlyOnProofOfEveryCondition`.
