# Bug 121: an interface that leaves and returns at once is never connected again

**State:** fixed.

**How it showed.** An independent review moved an external VM's interface to another network namespace and straight back, as a container runtime does when it rolls back. From then on nothing that the VM sent reached its tenant,
nothing kept its frames from the host's own stack, and it was listed as `running`.

**Cause.** The agent asked once a second whether the interface's index still existed. An interface that returns keeps its index, but the kernel has removed its filter.

**Fix.** An interface that has lost Ferry's filter, for whatever reason, counts as removed. The VM is then `disconnected`, and is connected again by name, with the usual checks.

**Cost.** One more netlink request a second for each external VM. Until it is connected again the interface is unfiltered, like any new one.

**Tests.** `TestAnInterfaceThatLeavesAndReturnsCountsAsRemoved`.

**Tried again.** An independent review repeated the round trip, removed the filter and the qdisc by hand, and put an `ingress` qdisc in their place. The VM was connected again each time. Churn of other interfaces and filters for 15 s caused no false removal.
