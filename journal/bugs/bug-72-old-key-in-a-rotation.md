# Bug 72: the old key gets the new one during a rotation

**State:** fixed.

**How it showed.** While the controllers sign with the new authority and still trust the old one, the old key could make an operator's certificate. With that, a thief
renewed into the new authority, or made a controller's token and fetched the new key. [The rotation's entry](../rotation.md) had admitted it. [Bug 28](bug-28-lasting-tokens.md)
ended the tokens from before a rotation, and left this.

**The cause.** The old authority's signature was the only proof that a renewal asked for. A register of keys in the store would be no better, since the old key can write there too.

**The fix.** A controller that signs with the new authority makes no token for a caller with an old certificate, and renews that only with the *pass* of its role.
`ferry authority new` derives the passes from the new key, and the operator carries each to its holders, by the same way as the new authority's certificate.
A renewal shows a keyed hash of its new public key, and not the pass, so a thief who poses as a controller learns nothing. `ferry authority retire` deletes the pass.

Checking a daemon's key at its address was considered. The old key can register any address for a host, and people have none.

A thief who has the old key, and also reads a pass during the rotation, can get new certificates of that role under any name. That is why each role has its own.

**An independent review** looked for a way round by a forged issuer, by an intermediate authority and by a token written into the store, and found none.

**The cost.** The first step of [the guide](../../docs/rotation.md) copies one or two more files. A daemon of an older release shows no pass, so finish an upgrade before a rotation begins,
and a rotation before an upgrade.

**The tests:** `enroll.TestTheOldKeyGetsNothingFromTheNewAuthority`, which now also tries the wrong passes and the right one, and `TestTheAuthorityIsRotatedWhileVMsMove`, which runs the guide.
