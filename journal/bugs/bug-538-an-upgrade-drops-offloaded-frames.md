# Bug 538: upgrading an agent drops its guests' UDP and TCP

**Fixed.** An independent review of the operator's tools found it. For up to 0.4 s of an upgrade, frames with an open checksum were dropped, while pings passed.

**Cause.** When the tables grow, every port gets the new program at once. That program learnt of the checksum link only when the agent adopted its first port.

**Fix.** The link is set up before any port gets the program.

**Cost.** None.

**Test.** `TestAnUpgradeDropsNoFrameWithAnOpenChecksum`.
