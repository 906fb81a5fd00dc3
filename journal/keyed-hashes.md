# Hashes that a tenant cannot make collide

**Decision.** Every hash of a VM's memory is NH followed by AES-CBC-MAC, as in UMAC, under secret keys that the source makes for one move.
The hashes that choose a patch's blocks and the hashes that compare two memories have separate keys.

## The problem

Pages and blocks were hashed with XXH3, whose secret is a published constant. A comment said that the digest "guards against mistakes; TLS guards against
enemies". That overlooked the one enemy who writes the bytes: the tenant. With `b8fe6c39` at offset 0 of a page and `7c01812c` at offset 64, both hashes
depend only on the sum of the two words that follow. A review rewrote a real guest's file so after `--prepare`. The patch left the block out, the digests
agreed, and the guest resumed with its old contents. At offset 256 only the block's hash collides, so the tenant aborts its own move, and with it a drain.

The class is *a decision that rests on a hash of bytes which someone else chooses*. Package `keyed` is now the only hash of memory.
`TestATenantCannotHideARewrite` replays both attacks, which failed before, and the swaps and paired changes that defeat weaker ways to add hashes up.

## Two traps

- **A universal hash is safe only while nobody sees its values.** Two GMAC tags under one nonce give the key away, and digests are shown to every viewer of the API.
- **The digest is a sum of the pages' hashes,** so that a pause pays only for its own pages. GMAC is linear, so the same change to two pages would cancel in an XOR.

Encrypting each value, together with its page's number, closes both. The hash is then a pseudorandom function, and a sum of such values over two different
memories agrees with a probability of 2⁻⁶⁴.

## The options

These are from a busy 32-core AMD EPYC, where the first pass of a GiB costs both hosts about 3 s of CPU.

| Hash | A page | A block of 256 bytes | Verdict |
| --- | --- | --- | --- |
| The standard library's GMAC, then AES (commit afcde20) | 930 to 1,040 ns | 99 to 134 ns | Correct, and landed first. A page is hashed three times, which is 0.75 s for each GiB. |
| **NH from `lukechampine.com/adiantum`, then AES-CBC-MAC** | **420 ns** | **90 ns** | Chosen. A test checks the library's assembly against NH's definition. |
| SipHash, BLAKE3, HighwayHash | | | Only considered. The first two are slower than GMAC, and the last has no proof. |

What is left is within the spread of the runs at 10 Gb/s, and costs 7% where cores are the limit. These are alternating runs on a quiet machine with 32 cores, of commit d0909d3 and of the same with XXH3 put back.

| Wire ratio | XXH3 | Keyed |
| --- | --- | --- |
| `rack-slice` | 1.39, 1.45, 1.33 | 1.41, 1.43, 1.45 |
| `fast-links`, at 50 Gb/s | 1.35, 1.40, 1.38 | 1.50, 1.48, 1.45 |

Our guess that GMAC would be free, because TLS does as much, was wrong: TLS touches a page twice, and the digests three times more.

The keys go to the destination in the offer, inside TLS. The checking key is also in a released copy's label, so that a restarted agent can still make the
whole-memory check. The protocol's version rose to 3, because older hosts would compute other digests.
