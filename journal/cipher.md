# The cipher of a move's pages

**Decision.** After TLS's handshake, a source seals its pages in records of Ferry's own: standard AES-128-GCM, under keys that TLS exports. One loop of AVX-512 does that five times as fast
as Go's cipher, which halves the CPU time of a channel.

## The problem

In a profile of 85a756e2, sealing and opening took 0.70 of a first pass's 3 CPU seconds a GiB, and TLS's copies another 0.10. Go's AES-GCM works on 16 bytes with each instruction, and the
CPU can do 64. `crypto/tls` takes no other cipher.

## Options

The figures are from one busy Zen 5 VM, with Go 1.26.8 and Linux 7.3.

| Option | MB/s for one core | Verdict |
| --- | --- | --- |
| `crypto/cipher` | 3,900 to 4,400 | Kept for short records, other CPUs and FIPS mode. |
| ChaCha20-Poly1305 of `x/crypto` | 2,300 | Slower. |
| The kernel's TLS | not measured | `TCP_ULP` failed with `ENOENT`: this kernel has VAES drivers, but was built without `CONFIG_TLS`. We do not ship what we cannot test. It deserves a trial on a NIC that offloads TLS. |
| OpenSSL | about 15,000, in an earlier experiment | It needs cgo, and Ferry builds with Go alone. |
| A Go library with VAES | | We found none. |
| **A loop of our own** | 20,000 at 128 KiB; 10,700 at 4 KiB; 4,500 at 1 KiB | Chosen. |

`go test ./internal/move/stream -bench Channel` counts both ends of a channel over loopback, TCP included. These are CPU seconds a GiB, in five alternating runs.

| | Runs | Median |
| --- | --- | --- |
| TLS | 1.37, 1.47, 1.31, 1.40, 1.46 | 1.40 |
| Our records with Go's cipher (`GODEBUG=cpu.avx512f=off`) | 1.20, 1.16, 1.35, 1.14, 1.29 | 1.20 |
| Our records with the loop | 0.73, 0.66, 0.54, 0.65, 0.55 | 0.65 |

So the records alone save TLS's copies, and a CPU without AVX-512 is no slower. The loop costs 0.11 over both ends. Nearly all the rest is TCP.

## Keeping it small enough to review

- **The assembly is one loop with no tail.** It encrypts 512 bytes and hashes 512 others. Go pads a message's end into a spare chunk and calls the same loop, which wastes up to four chunks a record.
- **Only the source's direction changes.** Answers stay in TLS. So there is one key to derive, no record can be reflected, and a source still understands a TLS alert.
- **A nonce is never sent or stored.** It is the record's 64-bit number XOR a secret, as in TLS 1.3. Keys belong to one handshake, so a new connection cannot repeat a nonce.
- **A key seals 1 GiB at most.** Both ends then export the next, and no message is needed.
- **A record is opened in the reader's own buffer,** and copied out only after its tag has matched. A prototype that decrypted straight into the VM's memory saved 0.07 s a GiB. We did not take that risk.
- **A self-test at start** compares the loop with `crypto/cipher` under a random key. If they differ, the process logs an error and uses `crypto/cipher`.
- **`GODEBUG=fips140=on` uses `crypto/cipher` on the same records.** `fips140=only` forbids counted nonces outside TLS, so such a host does not offer the records.

## A trap

`crypto/tls` keeps whatever it has read. The first records can arrive in one packet with the hello, and TLS would swallow them. An answer to the hello would cost each channel a round trip.
Instead, TLS is given one byte at a time until the greetings have ended.
At first every new connection began in that mode. A test's receiver never left it, and was so slow under the race detector that its sender's window stayed shut. Now only `Accept` enters the mode.
