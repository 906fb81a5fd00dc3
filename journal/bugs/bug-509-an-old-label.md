# Bug 509: an old label overrules an adoption

Fixed. An independent review of local disks found it.

Ferry moved a domain's disk from A to B, and an operator took it back by hand and adopted it. The next `ferry vm start` followed A's `spare` label, and booted B's old disk.
That label also blocked the boots and drains of a domain that had come back on shared storage. A guest gets a new ID with a new disk, but a domain's disks go by its UUID.

A host now *supersedes* its label whenever the ledger gives it a domain that runs there without having been copied. The old spare is deleted, and an abandoned copy is renamed `.ferry-abandoned-EPOCH.NAME`.
The domain's files get a live label, whose epoch is the permit's serial, so they also outdate B's after a restore of the store. Without local disks, the label is removed.

A boot or an adoption does that before it answers. The agent also looks after each move, and every two seconds, which covers domains that an earlier release left so.
A host without a label makes one when a domain is adopted from another host. While a label waits for its peer, the adoption is refused, since the peer may have the true disk.

It costs each boot of a labelled domain one question to libvirt, and one write of the label.

At first, a domain that was released, carried by hand to a new host, and adopted anew got no label, so the next census would have preferred the old host's. An adoption now asks the hosts for their labels,
for up to 2 s, and outranks any that it finds for its domains. If any host does not answer in time, every adopted domain that has local disks gets a label
(`TestADomainThatIsAdoptedAnewOutranksTheDiskOfASilentHost`). Always doing that was considered, and would leave more old labels behind. `TestADomainThatIsAdoptedAnewOutranksTheDiskThatItHasLeft` failed without that fix, and has passed once.

`TestADomainThatIsMovedByHandBootsTheDiskThatItLastRanOn` and `TestSupersedeKeepsACopyThatAnOperatorGaveUp` show it.
The first failed without the fix. Each has passed once.
