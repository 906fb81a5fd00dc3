# Joining, renewing and revoking

**Who signs.** A token that expires needs somebody online to honour it, so the controllers hold the authority's key.
A controller can already move or delete any VM; an offline root would protect only against its own replacement.

**The first connection.** A new machine has no root to trust. The token carries the authority's fingerprint, and the
machine checks that before it shows the secret. Joining has its own port, so that every other port can demand a
certificate in the handshake.

**One token for a rack.** An operator adds forty hosts at once, so a token with no name admits many. That would let its
holder join under the name of a host that has VMs, and take them. So each name joins once, and replacing a holder takes
a token made for that name.

**Revocation.** Three ways were weighed, on paper:

| | |
| --- | --- |
| serial numbers | A thief renews first, and has a serial that nobody knows. The certificates of `ferry init` are in no register. |
| all issued before a time | Depends on the clocks of two controllers agreeing. |
| **a generation for each holder** | A renewal keeps it, a revocation raises the least that is accepted. Lists merge by maximum, so a lagging member or a restored store undoes nothing in a running daemon. |

It reaches daemons on the stream that each already keeps open to every member of the store. At first a revoked caller
was refused in the handshake. Trying the installation guide showed what that looks like: fifteen seconds of waiting,
then "no controller leads". The API now completes the handshake and answers with the reason.

**What a host may write.** The first rule let a host take any record by raising its sequence, for fear of blocking the
repair after a restore. That is no rule at all. The repair only ever claims records that are absent or of an older
incarnation, so those alone are open to any host; [the threat model](../docs/threat-model.md) says what that leaves.

**The guide is the test.** `test/install_test.go` runs the `sh` blocks of `docs/install.md` on nine empty namespaces,
with small scripts for `ssh`, `scp` and `systemctl`. In two runs on a loaded machine it took 42 s, and lost none of
about 1,950 pings through a cancelled drain, a drain, a return, a restart of every daemon, a replaced member and a
restore. The stand-in for `systemctl` honours `KillMode`, on which the VMs' lives depend; systemd itself was not run.
