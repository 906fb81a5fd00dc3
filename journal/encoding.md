# Compression and deltas

**Decision.** Ferry compresses pages one at a time with S2, and only if a sample of the page does not look random. It sends
deltas only for VMs that keep changing small parts of their pages, and the planner counts on neither saving.

## The problem

The wire bound assumes that every non-zero page is sent once. Compressing text could beat that bound. And a VM that changes a
few bytes of many pages has each page sent whole, again and again. But a source has two cores for 10 Gb/s, and most of their
time is already used.

## The codec

The table gives compression ratios on 60 MiB of data, a page at a time and in batches of 256 KiB. The machine was far too
busy to time them, but zstd at its fastest took 3 to 20 times as long as S2 in every row.

| | S2, page | S2, batch | zstd, page | zstd, batch |
| --- | --- | --- | --- | --- |
| the stand-in's text | 1.95 | 2.16 | 3.08 | 3.52 |
| a Go binary | 1.50 | 1.67 | 1.82 | 2.13 |
| 256 changed bytes, XORed with the old page | 15.0 | 15.5 | 14.5 | 15.5 |

S2 a page at a time won. Batches gain a tenth, but one random page in a batch would add to the cost of the others. The last
row shows that deltas need no codec of their own: Ferry XORs the page with its old contents, and uses the same compressor.

## Where each is used

- **Compression** is tried on a page only if 128 sampled bytes do not look random, so random memory pays next to
  nothing. The whole host may compress 400 MB/s. That covers everything sent on a slow link, and limits the CPU cost on a fast one.
- **Deltas** need the old page, so they cost a cache (256 MiB at most) and a copy of every hot page. They are used only if
  the profile saw under half of a written page change, and the forecast says that hot passes will be over a quarter of the
  VM. None of the VMs of `rack-slice` qualifies: the skewed ones resend 1 to 5% of their memory, and the uniform ones rewrite
  whole pages.

The table shows three alternating runs of `scenarios/text-and-small-writes.yaml` at fe8ca7d and 90b7b6e, on a busy machine.
The bytes are counted at the link, and do not depend on the machine's load.

| 128 MiB at 1 Gb/s | without | with |
| --- | --- | --- |
| 80% text: MB on the wire | 137, 137, 137 | 85, 85, 85 |
| seconds | 1.47, 1.46, 1.53 | 1.03, 1.07, 1.12 |
| 128 bytes a page at 90 MB/s: MB on the wire | 257, 258, 255 | 202, 199, 207 |
| seconds | 2.45, 2.46, 2.43 | 2.19, 2.14, 2.58 |

We kept both. We had guessed that deltas would cut the second VM's traffic to about the size of its memory. They do not: the cache is
filled by the first hot pass, which is the largest, so that pass is sent whole. Filling it in the cold pass would work only for
a VM smaller than the cache.

## Left alone

The planner counts on neither compression nor deltas. Its estimates for such VMs are too long, and it refuses a VM that only deltas could
move. Counting on them would turn some of those refusals into aborts, whenever the cache or the CPU fell short.
