# Bug 126: a former leader's late request destroys a new VM of the same name

**State:** fixed.

**How it showed.** An independent review dropped the leader's packets to a host, gave `ferry vm delete`, and froze that leader. Under the next leader the deletion was repeated, and a new VM was created with the same name and host.
When the packets passed again, 3 s after the cut, the first request arrived and destroyed the new VM. That happened in 6 runs of 6.

**Cause.** A request to destroy a VM had only its name. A request to shut one down also has its sequence, but a new VM's begins again.

**Fix.** Both carry the leader's term, as a start does ([bug 111](bug-111-safe-while-it-launches.md)). A host refuses them once it has heard from a later leader, or the store has begun again.

**Cost.** A new field in both requests. A controller or an agent of release 0.1 has this bug until it is upgraded.

**Test.** `agent.TestAFormerLeadersLateRequestStopsNoVM`.

A second review repeated the case twice, and the new VM ran on. No stop or deletion was refused for its term across changes of leader and restarts of the store.
