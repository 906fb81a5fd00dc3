# Bug 28: a token outlasts a revocation and a rotation

**State:** fixed.

**How it showed.** A revoked holder showed its spent token again, with the same key, and got a certificate of the new generation. A controller's token from before a
rotation fetched the new authority's private key. An operator could also write a token straight into the store, for a century and with no event.

**The cause.** A token was a bare record in the store. Nothing tied it to the authority, to its maker or to the generation of its holder.

**The fix** (`pki/enroll/invitation.go`). The record now says who made the token, and how the revocations stood then. It is sealed with an HMAC under the authority's
key, so only a controller can make or alter one, and a rotation ends them all. A token is refused once:

- its holder or its maker has been revoked;
- any host has been revoked, if it has no name, because every host may have seen such a token;
- the store has begun again, if it has a name and seems unused, because a restored store may have forgotten its use.

An independent review tried replays, forged records and restored stores by reading, and found no way in. The test of a rotation passed without the seal, so it has gained a token whose maker stays.

A later review found that a token for new hosts could take the name of a host which the store had forgotten, and so get that host's certificate. A backup held the token, and not the hosts that had joined with it.
A restore now ends every token, and a controller refuses such a token the name of any host that it remembers. If the controllers have lost their disks too, that holds only once a host has shown them its list.
See `TestARestoreLetsNoTokenTakeTheNameOfAHostThatJoinedLater` and `cli.TestATokenForNewHostsDoesNotGiveAwayAForgottenHostsName`.

**The cost.** The upgrade ends all open tokens, and the cases above need a new `ferry token`. Each refusal says so.

**The tests,** in `pki/enroll`: `TestARevokedHolderCannotJoinAgainWithAnOldToken`, `TestNoTokenOutlastsARotation` and `TestWhatEndsAToken`.

An independent review read the changes to restores and to forgotten hosts' names, and found no fault in them.
