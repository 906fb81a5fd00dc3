# Bug 91: a move with a small share is aborted, and its path blamed

**State:** fixed.

**How it showed.** With no fault, a drain of eight small VMs with `--bandwidth 20Mbit` aborted up to 12 of its 20 attempts, each with "the path to HOST carries only 0.2MB/s". The links were idle. The drain still finished, a little late.

**Cause.** A source sends a whole frame, and then waits until its share has paid for it. The controller took each report from such a gap for a lag, and so changed the shares ten times a second.
A move is not measured just after its share has grown, so the reports that had a frame often did not count, and the gaps added up to a crawl.

**Fix.** A move is not measured in a gap that is shorter than the largest frame takes at its share. A first attempt only made a crawl last longer before the restart, and the lab still aborted moves.

**Cost.** A move whose share is under 40 Mb/s is found to be stuck later than before, by the time that 512 KiB take at that share.

**Test.** `TestTheGapsBetweenFramesOnASmallShareAreNoCrawl`.

An independent review fed the rule paths that carry up to a fifth of shares from 0.02 to 100 MB/s. A move that stood still was always found, and with frames of 256 KiB or more so was every crawl that was found before.
With frames of 32 KiB and a share of 0.1 MB/s or less, a path that carries a tenth of the share is no longer left for another. Its move ends by the deadline.
