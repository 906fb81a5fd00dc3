# Bug 129: a domain that is off its tenant's network is listed as running

**State:** fixed.

**How it showed.** An independent review found it. An interface on a tenant's network was unplugged, and plugged in again with the same MAC. It stayed on the bridge that the command named, while `ferry vm list` said `running` and `ferry audit` exited 0.

**The cause.** Ferry found a domain's TAPs once, when it took the domain, and never looked at them again.

**The fix.** The agent looks each second. A domain that has lost such a TAP, or whose TAP has lost the forwarder's filter, is `unplugged`, and `ferry audit` names it. The dry run of its move and a second `ferry vm adopt` refuse it. All give the cure: release the domain, and adopt it again.

Connecting the new TAP was only considered. The operator has named a bridge for it, and the guest is on that bridge before Ferry can know.

**The cost.** There is a new state, and an agent's report has the field `unplugged`. The state shows two or three seconds late. A drain is now refused for such a domain, whose move would have failed.

**Tests.** `TestAnInterfaceThatIsPluggedInAgainIsReported`.

**Review.** An independent review repeated the case, also with no agent or keeper running, and the domain was `unplugged`. It stayed `running` through restarts of libvirtd, the agent and the keeper, and through `virsh reset` and `virsh domif-setlink`.
The test fails without either half of the fix, and passed 20 times under load.
