# Bug 72: the old key gets the new one during a rotation

**State:** open. No fix has been tried.

**How it showed.** While the controllers sign with the new authority and still trust the old one, the old key can make an operator's certificate. With that, a thief
renews into the new authority, or makes a controller's token and fetches the new key. [The rotation's entry](rotation.md) had admitted it. [Bug 28](bug-28-lasting-tokens.md)
ended the tokens from before a rotation, and left this.

**The cause.** The old authority's signature is the only proof that a renewal asks for. A register of keys in the store would be no better, since the old key can write there too.

**The fix left to try.** A controller that signs with a newer authority than the caller's should make no token for that caller, and should renew only on other proof:

- A store member or a reflector shows the same key at the address in the controller's own configuration.
- A host shows the same key at its registered address. A thief could still register a host, but `ferry host list` would show it.
- The operator who rotates reissues her own certificate with the new key. Other people join again by a token.

**The test:** `enroll.TestTheOldKeyGetsNothingFromTheNewAuthority` is expected to fail.
