# Bug 64: five limits at which something stops working

**State:** fixed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A guest whose image had 450 snapshots could not move. | QEMU's answer did not fit the monitor's 64 KiB. | The buffer grows, up to 256 MiB. | `TestAGuestWhoseImageHasManySnapshotsCanBeControlled` |
| With `/run` full, a restart of the agent disconnected its gateways. | Adopting an external VM wrote its note again. | Adopting writes nothing. | `TestAGatewayIsAdoptedAlthoughItsDirectoryIsFull` |
| By reading, a move whose policy changed leaked up to 256 MiB. | Its second delta cache replaced the first. | The first is freed. | `TestAMoveThatIsPlannedAgainFreesItsFirstCache` |
| A tenant's 4,097th VM ended its broadcasts, and so its virtual IPs. | One frame is copied at most 4,096 times, and nothing refused that VM. | It is refused, unless the tenant has no virtual IPs and the operator passes `--without-broadcast`. A larger tenant gets no virtual IP. Hosts allow 512 more routes, for tombstones that come late. | `TestOneMoreVMDoesNotEndItsTenantsBroadcasts`, `TestATenantOutgrowsItsBroadcastsOnlyByOrder`, `TestALargeTenantCanLoseVirtualIPsButGainNone` |
| A host that reaches only a cut-off member of the store used no relay, so its moves failed. | Any open connection counted as a way to the store. | Only a member that says that it serves counts. | `TestAHostThatReachesOnlyACutOffMemberUsesARelay`, `TestAHostThatReachesAServingMemberUsesNoRelay` |

The same review found that the keeper could take an old answer of the storage for a new one, and so switch a disk's path unrehearsed. That is fixed too
(`TestAnOutcomeThatNobodyCameForIsNotTakenForNews`).

**Cost.** A tenant's 4,097th VM needs a flag. One broadcast can cost a host 4,608 copies.
