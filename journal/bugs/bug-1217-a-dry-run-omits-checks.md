# Bug 1217: the dry run omits checks that the move makes

**State:** fixed. A domain with plugged memory is refused, and must be adopted again.

An independent review found that a dry run passed a domain with a new DIMM, and two hosts with one UUID. The drain then failed, once without its cause.
Another needed four dry runs for one domain, since each named one obstacle.

| Cause | Fix |
| --- | --- |
| The dry run and the move had a list of checks each. | Both call `checkSource` and `checkDestination`. |
| Each check returned at its first refusal. | The checks are joined, and so are the entries that `domains-may-use` lacks. |
| Only libvirt compared the hosts' UUIDs. | The dry run sends the source's. |
| Definitions over 40 KiB were left out of the dry run (K25). | They are compressed. |
| A task that was placed again lost its reason. | At the deadline it gives its last failure. |

Obstacles still come in three rounds: the source's, those of `domains-may-use`, and the destination's others. A host must not look up what it has not vetted.

Moving a domain with plugged memory was not built. Its size is in the ledger, the agent's account of room and the keeper's note, and none of those can change while a copy runs.

**Tests.** `TestADryRunNamesAllOfADomainsObstaclesAtOnce`, `TestARefusalNamesEveryEntryThatTheDomainNeeds` and `TestATaskThatRunsOutOfTimeSaysWhyItsAttemptsFailed`.
