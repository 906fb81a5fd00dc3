# Bug 269: a host that is restored with the store boots an old local disk

**State:** fixed. It is what the fix of [bug 256](bug-256-a-rewound-host-boots-an-old-disk.md) left.

**How it shows.** A guest moves with its local disk, and runs on its new host. The control plane and the first host then get back their drives from before the move, and the new host is
declared down. `ferry vm start --fenced` boots the old copy, and does not say that writes may be missing. The true disk is not touched.

**Cause.** Only the new host's label says that the disk has moved, and that host is down.

**A wrong guess.** We expected it to be enough to restore the store, the controllers and the host. That start was refused until the reflectors had restarted too, presumably because they still had the VM's route.

**Fix.** Each time the store begins again, the leader takes a census of every host's labels. A record from before then is renewed for a host with a local disk only once every other host
has been counted or given up by name, and no label outdates that host's. Every boot and every change of host renews the record, so no command gets round that. A VM that has run since
needs no census, because its host has claimed the record.

| Option | Verdict |
| --- | --- |
| Wait only if the store is known to have forgotten something. | Considered. If everything but one host is restored, the rest cannot tell that from a power cut. |
| Ask every host at each boot. | Considered. After a power cut that is hosts times VMs calls, and a host that fails a month later would hold VMs up. |
| Trust an agent that has run without a break since it last held the disk. | Considered, and not built. It would spare the wait when only the store restarts. It cannot see a domain that was adopted elsewhere while its host was cut off, but may be safe for Ferry's own guests. |
| **One census for each incarnation, kept in the ledger** | Chosen. The price: if a host does not come back from a power cut of the whole control plane, an operator must name it once, in `ferry recover --lose-writes`. |

A copy that boots without some host's answer takes a new epoch from the clock, so that it outdates whatever that host comes back with.

**Limits.** Ferry cannot wait for a host that nothing remembers: one that joined after the backup, and is off.

**Domains.** An independent review of the stated limits saw that libvirt could still start a domain from the old disk. After a host boots, the hook holds its domains back until the leader confirms them, and that
confirmation now waits for the census too. The price is the same: after a power cut of the control plane, such a domain does not start by itself while another host stays off. The leader logs the way on.
`TestLibvirtStartsNoDomainFromTheOldDiskOfARestoredHost` failed without that. It needs the newer copy's host to be off.

**Tests.** `TestAHostThatIsRestoredWithTheStoreBootsNoOldDisk`. `TestNoRestoreOfTheStoreAndOfDrivesBootsAStaleDisk` takes a drive back to each of its earlier labels in every state of
three moves and one fault: 206,886 restores. It fails if epochs alone are compared, since a source's offer has the epoch at which its destination becomes live.
