# Bug 89: Raft obeys a revoked key that answers at a true member's address

**State:** fixed.

**How it showed.** By reading, and then with two real replicas. A member dials each peer, and obeys the Raft messages that come back. A thief who had a revoked member's key, and could answer for
another member's Raft port, could so write anything into the store. The true member still answered its polls, so its seat was never in doubt.

**The cause.** etcd dials with its own TLS settings, which know nothing of revocations. Ferry checked only the connections that came in, and that each seat's holder answered a poll.

**The fix** (`store/replica/dial.go`). Raft's requests go through Ferry's own dialer, which refuses a revoked certificate, and hangs up on one that is revoked later. etcd has no setting for that, so the replica
finds etcd's two transports by reflection. An etcd that joins dials at once, so its log holds those dials back until then. Both rest on private details of etcd, which the tests check.

An etcd that joins still takes its id from whoever answers, before any of that. So Raft's port now refuses a peer whose id belongs to another seat.

An authority for each incarnation would need no private details. It was only considered: it changes the protocol, and every revocation of a member would have to end the incarnation.

**The cost.** Nothing on the wire changes. A member of an older release is open to this until it is upgraded.

**The tests:** `replica.TestAReplicaObeysNoRevokedKeyThatItHasDialled` and `replica.TestAPeerCannotSpeakUnderAnotherSeatsID`.

An independent review read etcd's start, its dialers and its headers, and found nothing that keeps sound members apart, in an upgrade or a rotation either. It added `replica.TestEtcdDialsNoPeerWhileItsLogHoldsIt`,
since the first test noticed a reworded log message only by chance. etcd still asks its peers for their versions with its own dialer; no record comes that way.
