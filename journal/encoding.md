# Compression and deltas

**Decision.** Ferry gathers pages and patches into frames of 256 KiB, and gives each zstd, S2 or nothing, by whether the link or the CPU is short. It sends deltas only for
VMs that keep changing small parts of their pages. The first design, which compressed a page at a time, is described first; [the second](#whole-frames) replaced it.
Hosts with AVX-512 now use [other codecs](codecs.md) on the same frames.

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

## Whole frames

The first design was chosen on the stand-in's text and a Go binary, for a link of 10 Gb/s that a source has to itself. Both premises were wrong for a real drain. Behind a
shared uplink a source has 2.5 Gb/s and cores to spare, and real memory gains a fifth from whole frames, where the stand-in's text had gained a tenth. Eight real programs gave these ratios
([how they were measured](forecasts.md)):

| | S2, page | zstd, page | S2, frame | zstd, frame |
| --- | --- | --- | --- | --- |
| ratio | 1.4 to 1.9 | 2.0 to 2.5 | 1.7 to 2.3 | 2.3 to 3.2 |
| MB/s on one core | 590 to 880 | 140 to 170 | 500 to 690 | 160 to 240 |

Patches were not compressed at all, a host stopped at 400 MB/s, and the schedule gave the uplink to ten hosts of forty, so three quarters of the rack's cores were idle. Commit 8645866 changed the first two, and the next commit the third.

- **Frames lie below batches.** A batch of 64 small patches is too short to compress well, so batches are gathered until they fill a frame. A batch that looks random goes at once, uncopied.
- **The threads' speed picks the strongest codec that is worth using.** It is the one that gets the most memory through the granted rate, at the speed that compressing has lately had by the clock. So a crowded host backs off.
- **A token bucket of CPU time keeps the operator's limit.** Zstd may run while the bucket is over half full, and S2 until it is empty. The bucket thus settles at the mix of two codecs that spends exactly the limit, which is the best mix, and nothing has to solve for it.
- **The planner gives every source a part of the uplink:** an equal one, or what its cores can keep up with if that is more. For forty hosts behind 100 Gb/s with four cores each, the estimate is under 0.47 of the wire bound. Ten hosts at a time would take 0.57.

We considered choosing the codec by how long a channel waits for its socket. On a crowded host, waiting for a core looks the same as waiting for the link, so that would compress hardest just when it should not.
We also considered one zstd stream for each channel. It would find more repeats, but holds megabytes for each of a host's 120 waiting channels, for hours.

Counting compression in the estimates had one trap. A source gives up a move that cannot meet its deadline at the path's rate, and so would have given up the very moves that the planner now admits.

### Four real guests, unprepared

`ferry bench guests` gives each of four hosts a sixteenth of a real host's share of the uplink, and of its four cores. The target was 0.45 of the guests' non-zero memory on the wire, against about 0.7 before. **It is missed.**
These are three labs side by side on a quiet machine, for each row.

| | On the wire | Cores for 2.5 Gb/s: in all, and compressing |
| --- | --- | --- |
| commit 8e18124 | 0.497, 0.501, 0.495 | 5.0 to 5.8; 1.7 to 2.1 |
| commit b6f8bc0, which made first passes on an equal part of the uplink whatever a move needs to finish | 0.487, 0.558, 0.552 | 3.8 to 6.2; 1.3 to 2.8 |

Zstd alone would give about 0.40. But only half of the four cores are used, because the sources do not all send at once: an emulated guest's short profile is noisy, its move then seems to need half of its path or all of it,
and at that rate its host can afford only S2. We had guessed that real guests would need a quarter at most. The guests had also just arrived from the prepared drain, and so had no long curve to bound their bursts.

The second row's rule gained 7% in the planner's simulation, and nothing in the lab, so it was taken out again. Its guests were three minutes younger, which may have mattered more. The next thing to try is to spread the first pass
of a move that needs its *whole* path, too.

## Left alone

Whether a move can keep its VM's policy is judged without compression or deltas, so Ferry refuses a VM that only they could move. Counting on them would turn some of those refusals into aborts,
whenever the cache or the CPU fell short.
