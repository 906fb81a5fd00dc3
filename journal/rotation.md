# Rotating the certificate authority

The operator carries a new authority to each machine and restarts its daemons, in three stages: trusted, renewed, retired. Ferry renews the certificates, signs the
permits again, and says when a stage is finished.

**The problem.** Every controller holds the authority's key, and the only cure for a lost controller's disk was a new cluster, which means restarting every VM.

| Option | |
| --- | --- |
| The new authority travels through the ledger, and daemons take it up as they run | Only considered. It is one command, but whoever has the old key could give that command too. A restored backup would bring the old authority back, and etcd reads its roots only when it starts. |
| The old authority signs the new one | Only considered. Existing authorities have a path length of zero, so they cannot. |
| **Files and restarts** | Chosen. It costs two rolling restarts, which an operator already does for an upgrade. A restart also closes every connection that the old authority admitted. |

**Knowing that a stage is finished.** Retiring too early cuts a host off, so somebody must know what 4,000 running daemons trust. Their files do not say, since a daemon may
not have been restarted. A TLS handshake does: the server shows its certificate's issuer, and lists the issuers that it accepts. So `ferry authority check` has a controller shake
hands with every daemon, and no daemon needed a new call.

**Permits.** The authority also signs each VM's [permit](permits.md), which its host needs to put the record back into a store that has lost it. Keeping the old authority for
permits alone would let its key go on forging them. A new permit would have a higher serial, and so could outrank the true host's claim after a restore. The controllers
therefore replace only the signature, and only one that the old authority really made.

**The cluster's name.** Backups, `ferry join` and the search for a configuration all knew a cluster by its authority's fingerprint. After a rotation, every earlier backup would have been
"of another cluster". Each new authority now carries the first one's fingerprint.

**What was run.** `TestTheAuthorityIsRotatedWhileVMsMove` runs [the guide](../docs/rotation.md) on three control machines and five hosts, with a VM moving to and fro throughout. In six runs on a loaded machine that VM
moved 48 to 68 times, and a VM at rest lost none of 1,699 to 2,496 pings. Afterwards each kind of daemon refused an old certificate, and the hosts put back into a wiped store VMs that had never moved.
With the countersigning taken out, that last step fails. The guide also passed once on the real hosts, with a guest under KVM that was moved after each stage.
The moving VM's packets are not counted, and no rotation has been tried on thousands of hosts.

**A thief who is active meanwhile.** While both authorities are trusted, the old key can make a certificate. A controller once renewed it; now that takes [a pass](bugs/bug-72-old-key-in-a-rotation.md).

**Why the guide's warning stays.** Until the last step, the old key can make a certificate that every daemon obeys. A daemon must accept the old authority for as long as any holder has yet to renew, or moves would stop.
A forged certificate has all that a true one has: the key chooses its name, role, date and generation. A list of the true holders' keys would tell them apart, but none can be trusted, since the old key can write
to the store, renew under any name, and answer at any address. So only a secret that is carried to each machine helps, and carrying it is the rotation. The one other cure is to stop every daemon until the last step, for which the warning's firewall stands in.
