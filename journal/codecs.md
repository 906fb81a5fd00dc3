# A ladder of vector codecs

**Decision.** Hosts with AVX-512 compress with two codecs of Ferry's own, in package `squeeze`, which make a ladder of four rungs. The top rung has zstd's ratio at twice its speed, and the
bottom rung shrinks memory 1.7 times at five times the speed of S2.

## The problem

Behind a shared uplink, a drain's time is its compressed size. [Zstd and S2](encoding.md) took 6 and 2 CPU seconds a GiB, against about 1 for a well-made copy. So a host with one spare core, or a rack with 200 Gb/s, gave up
much of the ratio. Nothing was cheap enough for a link of 25 Gb/s.

## How it was measured

Each set has 32 MiB from each of five sources, in frames of 256 KiB without pages of zeros. The programs are real, and their records are invented: random identifiers, numbers and prose.

- **The tuning set:** Redis, PostgreSQL and a JVM that hold such records, Python with syntax trees, and the files of Go's toolchain, as a page cache would hold them.
- **The judging set:** Node.js, SQLite, Perl and a Go program with other records and other prose, and Debian's programs, headers and documents. It was first compressed after the codecs' last tuning.

Neither has a guest's kernel. `go test ./internal/move/compress -bench Codecs -memory 'DIR/*'` times any images by the thread's clock. The machine was a Zen 5 VM with a load of about 40 on its 32 vCPUs. No Intel CPU was tried.

| Codec | Ratio: tuning | judging | MB/s on the judging set: median of 5 (range) | Decoding |
| --- | --- | --- | --- | --- |
| S2 | 2.36 | 1.97 | 504 (476–535) | 1,200 |
| zstd, fastest | 3.31 | 2.72 | 184 (153–202) | 940 |
| **sift** | 2.04 | **1.70** | **2,614** (2,421–3,045) | 3,450 |
| **match-quarter** | 2.74 | 2.31 | 749 (702–896) | 2,650 |
| **match-half** | 3.06 | **2.55** | **560** (542–655) | 2,540 |
| **match-all** | 3.28 | 2.74 | 381 (365–476) | 2,370 |

The targets were 2.2 at 480 MB/s, and 1.6 at 2,500. The first is met with room to spare. The second is met narrowly: one run of five was too slow, and sifting shrank SQLite only 1.50 times and the files 1.58.
Match-half shrank SQLite 2.14 times, where zstd reaches 2.27.

## Libraries

On the tuning set, MinLZ gave 2.12 at 980 MB/s, 2.50 at 640 and 2.83 at 390, in a run where S2 gave 2.36 at 650. That is 6% better than S2, and short of both targets. C's zstd is about twice as fast as Go's, but needs cgo.

## The design

- **Huffman codes in bit planes.** A level of the code's tree is stored for all bytes at once, so 64 bytes take a few instructions. The code is Huffman's own, and loses only by being made from a sample.
- **Sifting** drops the bytes that equal zero, or the byte 64, 80 or 96 places back. Memory is full of objects of one size.
- **Matching has next to no branches.** It hashes a stretch, then looks all the hashes up, then measures every candidate, and lets a longer match replace one that began just before.
- **The contents choose which positions are hashed.** So both copies of a repeat have the same positions chosen, and a lower rung needs no other code or format.
- **The ladder is ordered by bytes saved for each added CPU second:** about 1,090, 140, 84 and 45 MB. The budget's bucket has a band for each rung, and settles between the two that spend the operator's cores.

### What each choice gained

These are on the tuning set, in three to seven alternating runs. Speeds within 15% of each other are noise.

| Change | Ratio | MB/s | Kept |
| --- | --- | --- | --- |
| Sifting: strides as well as zeros | 1.91 → 2.05 | the same | yes |
| Five strides, and not three | the same | the same | no |
| A code for each 16, 64 or 128 KiB | 2.05, 2.05, 2.04 | 1,450, 2,260, 2,510 | 128 |
| A sample of 2, 4 or 8 KiB for a code | 2.03, 2.05, 2.05 | 2,410, 2,260, 2,130 | 4 |
| Matching at all positions: a table of 2^13, 2^15 or 2^16 | 3.13, 3.28, 3.30 | 500, 400 to 470, 390 | 2^15 |
| Hashing 5, 6, 7 or 8 bytes | 3.17, 3.13, 3.06, 2.89 | 370, 500, 490, 540 | 6 |
| At an eighth of the positions: hashing only one zero in 16 | the same | 720 → 980 | yes |
| Hashing no zeros | 2.54 → 2.45 | the same | no |
| Prefetching the candidates; measuring them in a loop of their own | the same | 470 → 380; 420 | no |

### Wrong guesses

- **We expected 700 MB/s or more from match-all.** A KB has about 170 candidates, and each takes 38 instructions. Neither prefetching nor splitting that loop helped, so the limit seems to be the instructions themselves.
  The VM has no counters to confirm it. Fewer candidates are the next thing to try.
- **We meant zstd to be the top rung.** It gained 0.8% on the tuning set and lost 0.7% on the judging set, for twice the CPU time. It remains the top for hosts without AVX-512, and for short frames.
- **Short frames lose.** At 16 KiB, the six codes' headers and the time to make them left match-all at 2.62 and 187 MB/s, against zstd's 3.02 and 190. So frames under 64 KiB keep S2 and zstd.

## In a drain

These are the planner's minutes for 1,200 unprepared VMs of 16 GB, at one commit. They are estimates.

| Uplink, and cores a host | S2 and zstd | The vector ladder |
| --- | --- | --- |
| 100 Gb/s, 4 | 11.0 | 10.4 |
| 200 Gb/s, 4 | 6.4 | 5.2 |
| 400 Gb/s, 4 | 3.9 | 3.1 |
| 100 Gb/s, 1 | 15.9 | 12.3 |

A plan goes by the source's CPU. If the destination lacks AVX-512 or has an older agent, the move uses S2 and zstd, and the estimate is too low by the difference between these columns.

In a lab on three crowded cores, a stand-in with 768 MiB of text crossed 1 Gb/s in 6.5, 6.5 and 6.6 s at 85a756e2, and in 5.4, 4.4 and 4.6 s with these codecs and [the new cipher](cipher.md). The runs alternated.
The wire carried 263 to 298 MiB before, and 236 to 243 after. No drain of real guests has been timed.

## Safety

A decoder's input comes from another host. Go checks every length before a loop in assembly runs, and the one loop that follows distances checks each step itself. Every loop has a portable version.
The tests and three fuzzers require both versions to give the same bytes, with inputs against unmapped pages and with noise in the scratch space. The noise matters because that space is shared by all VMs:
the unused bits at the end of a plane would otherwise carry another VM's data.
