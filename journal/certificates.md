# Joining, renewing and revoking

**Decision.** The controllers hold the certificate authority's key, and issue certificates in exchange for tokens. Revoking a
holder raises the lowest *generation* of its certificates that daemons accept, so a thief cannot escape by renewing.

**Who signs.** A token expires, so something must be online to honour it, and the controllers therefore hold the authority's key.
A controller can already move or delete any VM. An offline root key would protect only against having to replace the authority.

**The first connection.** A new machine has no root certificate to trust. The token carries the authority's fingerprint, and the
machine checks that before it sends the token's secret. Joining has its own port, so that every other port can demand a
certificate in the handshake.

**One token for a rack.** An operator adds forty hosts at once, so a token with no name admits many hosts. Its holder could
then join under the name of a host that has VMs, and take them. So each name can join only once, and replacing a host
requires a token made for that name.

**Revocation.** We considered three ways, and built only the last.

| Revoke by | Consequence |
| --- | --- |
| serial numbers | A thief renews first, and has a serial that nobody knows. The certificates of `ferry init` are in no register. |
| all issued before a time | Depends on the clocks of two controllers agreeing. |
| **a generation for each holder** | A renewal keeps the generation, and a revocation raises the lowest generation that is accepted. Lists merge by taking the maximum, so a lagging member or a restored store undoes nothing in a running daemon. |

A revocation reaches each daemon on the stream that the daemon already keeps open to every member of the store. At first a revoked caller
was refused in the TLS handshake. Following the installation guide showed what the user then sees: fifteen seconds of waiting,
then "no controller leads". The API now completes the handshake and answers with the reason.

**What a host may write.** The first rule let a host take any record by raising its sequence, for fear of blocking the
repair after a restore. That restricted nothing. The repair only ever claims records that are absent or of an older
incarnation, so those alone are open to any host; [the threat model](../docs/threat-model.md) says what risk remains.

**The guide is the test.** `test/install_test.go` runs the `sh` blocks of `docs/install.md` on nine empty namespaces,
with small scripts for `ssh`, `scp` and `systemctl`. In two runs on a loaded machine it took 42 s, and lost none of
about 1,950 pings through a cancelled drain, a drain, a return, a restart of every daemon, a replaced member and a
restore. The script that replaces `systemctl` honours `KillMode`, on which the VMs' lives depend; systemd itself was not run.
