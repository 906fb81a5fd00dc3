# What a host may write

A controller signs a permit when it creates a VM and for each move, and the store accepts from a host only the handover's own
steps, under such a permit. After a restore the claim with the newest permit wins, whichever host claims first.

## The problem

At 24f3bf8 the store let a host write any record that named itself as the owner, if the name was free or the record was from
before a restore. It had to allow something like that, because hosts refill a wiped store. Two tests, each with only a host's
certificate, showed what followed:

- `TestAHostCannotMakeAnotherOpenAFile` invented a VM whose disk was a 0600 file, with a move already open. The other host
  answered `Ready`, so it had opened that file as root and started QEMU on it.
- `TestAHostCannotTakeAnotherVMsTraffic` wrote a decoy with another VM's MAC at sequence 2^32-1. The victim stopped answering
  pings, and `ferry audit` said "all agree with the ledger".

**Why the earlier tests missed it.** The rule's test was a table of what a host may do to *one* record, named `db`. One of its
rows even required that "a host writes a forgotten record" be allowed. No test asked what a *second* record could do to the first,
or what a destination does with a record's contents. The soaks play crashes and never lies. The audit compared the routes with the
ledger, and so could not see that the ledger itself was wrong.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not, or why |
| --- | --- |
| Hosts write nothing, and a controller writes for them | A move could not settle or abort without a controller. After a wipe the controller would have only the hosts' word, so the problem would just move. |
| Keep the rule, and refuse duplicate addresses and high sequences | A host could still invent a VM with any disk. After a wipe, whoever claimed an address first would keep it. |
| The store signs each record, and hosts keep the signed copy | It would order claims exactly. But every swap would need a signature, the store's certificate expires while a VM runs on, and something else must still say that a controller wanted the move. |
| A controller signs with its own key | Each record would need that controller's certificate too, and it expires after a year. |
| **The authority's key signs a permit** | Every node can already verify it, for as long as the cluster lasts. Controllers hold that key anyway. |

A permit adds about 160 bytes to a record. Checking a claim after a wipe took about 0.1 ms of CPU (`BenchmarkCheckClaim`, on
a heavily loaded machine), which is about 12 s of CPU for 120,000 VMs, on as many cores as the store has. That refill has not been
timed at full size. A claim after a mere restart of the store brings no new permit, and verifies nothing. A move costs one signature
and two verifications, all before any page is copied.

## Details that carry weight

- **The source and the destination hold the same permit,** so a wiped store cannot tell how their move ended. I let the destination's
  claim win. Every drain leaves many former sources, while few VMs' last move was aborted. A recorded abort cannot be disputed:
  only one that the store merely presumes.
- **A waiting source must ignore an older permit's record.** It destroys its copy when it sees a higher sequence, and resumes when it
  sees its move aborted. A former owner could have written either after a wipe. The exploration now has such a liar (226,192 states),
  and checks in every history that the store allows each swap that an honest host makes.
- **The store checks the permit's sequence against the tombstone,** and not the record's. A claim jumps by a thousand, which would
  clear any tombstone.
- **The policy is not signed.** Operators change it without a move, and a lie about it harms only that VM.

## Siblings found by reading

| Hole | Fix |
| --- | --- |
| A swap compares bytes, so a record with one extra space could never be replaced or deleted. | A host must use the canonical encoding. Deleting compares the stored bytes. |
| A host record with no IPv4 address would reach every agent's forwarder, which cannot take one. | The store refuses it. |
| `ferry audit` outbid whatever sequence an endpoint reported, so one lying host could use up any VM's sequences. | One endpoint is believed only about a lead of 4,096. No sequence passes 2^31. |
| Deleting a decoy removed the shared address from every endpoint, and the victim stayed dark. | Deleting a VM advertises again any VM that shared an address with it. |
| A client kept its connection to a revoked server, so a revoked host stayed `ready`. | Clients hang up. |
| `virtio-rng-pci,romfile=PATH` made QEMU read any file that its user could. | Refused. |

## Raft and revocation

etcd's listener can check a list of serial numbers when it accepts a connection, but Ferry revokes by generation, and open
connections stay open. So Ferry now serves etcd's peer handler itself. That was not enough: etcd also *dials* its peers and reads
messages from those connections, and I found no hook on that side.

My first attempt paused a suspect peer with etcd's `CutPeer`. That is a test hook, and it is not safe to repeat: members died with
`panic: close of closed channel`. Now, after any member is revoked, each seat must answer a poll over a connection that checks
revocation. The leader retires a seat that does not. If the revoked member is the leader, the others leave after 3 s and begin
a new incarnation.

## What is left

[The threat model](../docs/threat-model.md#root-on-a-host) has the list. Two items were choices:

- **The store does not keep addresses unique.** With permits, two records can share an address only if the store has forgotten a
  deletion, or has given out an absent host's address after a wipe. In the second case both VMs are honest and running. Refusing
  either record would hide a running VM from drains, so the audit reports the pair instead.
- **A route at 2^32-1 from an older version cannot be outbid.** Tables never forget, so that VM needs a new MAC. The audit says so.

Builds before 0.1.0 with protocol 1 had no permits, and a move gives a permit to whatever the record says. If a host was broken into under such a build, delete the VMs that it invented before you drain it.
