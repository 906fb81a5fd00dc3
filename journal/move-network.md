# A network for moves

**Problem.** One address carried control, tenants' packets and memory. Every manager that an operator compared Ferry with can give migration a link of its own, which is often the faster one.

**Choice.** A host's record has a second address and rate. `stream.Dialer` decides for every connection between hosts, so pages, local disks and probes cannot disagree.

| Question | Options | Why |
| --- | --- | --- |
| Which network carries the handover? | The second, so that one cut stops everything of a move; or **the main one**. | The destination knows its source by the address of that connection, for redirected packets and as a relay to the store. The messages also never queue behind pages. A cut of the second link in the pause only holds the last pages up, so the pause is called off. |
| What if one host of a pair has none? | Refuse; or **use both main links**. | A fleet gets its second links host by host, and a refusal would split it in two meanwhile. |
| What if the second link fails? | Fall back on the main link; or **fail the move**. | The planner has booked nothing on the main link, and the operator bought the second to keep copies off the first. A drain goes to another destination. To drain a host whose second link is dead, remove the two settings and restart its agent. |
| What if the address is missing at start? | Exit, as for `--addr`; or **listen anyway,** and be unhealthy. | A dead NIC must not take a host's agent away from its VMs. `ferry join` catches a typing error. |
| How does the planner book a mixed pair? | An eighth link in each path; or **put the main links in the path's ends**. | Paths are walked in every inner loop, and most fleets are not mixed. |

**A wrong guess.** We first left the planner's counts of copies on each host's usual link. Only the links of a path are reset, so a mixed pair's count never fell, and its drain was forecast at 1,000 hours.

**Left.** A rack has one uplink in the plan, from which tenants' traffic is still deducted. That is too careful if the second network has switches of its own. `ferry trial` measures only the main link.

**Tests.** `TestADrainOutlastsCutsOfEitherLinkInThePause`, `TestMemoryCrossesTheNetworkForMovesIfBothHostsAreOnIt` and `TestAMoveIsBookedOnTheLinksThatItCrosses`.
