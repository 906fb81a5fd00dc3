# One engine for memfds, domains and disks

**Decision.** Package `pages` copies any `Source` into any `Sink`, in one flat space of 4 KiB pages. `Blocks` lays named runs of bytes end to end to make either. The hosts agree on a list of features as they meet.

## The problem

The engine took a `memory.Region` and a `memory.Tracker`, so it could copy only a memfd. Domains and local disks need the same passes, hashes, checks, codecs and pacing. A change to the channels also needed a new `daemon.Protocol`, which takes two releases.

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How a page is addressed | One number across all blocks. The batches are unchanged, so an agent of 85a756e2 reads them. | A block's number in each entry would have needed a second decoder. The price is a limit of 16 TiB for one sender. |
| The unit for disks | 4 KiB, as for memory. A bitmap's block of 64 KiB is read, and only its changed pages are sent. | Hashes of 64 KiB would take 128 MiB for each TiB of data, against 2 GiB. But a random write of 4 KiB would send sixteen times its size. The tables are sparse, so holes cost nothing. |
| What survives an attempt | Only the sink's bytes. `Learn` has them hashed under the next attempt's keys. | A table kept at the source could be stale, if pages were in flight when the connection broke. |
| Who reads a domain's pages | The engine, with `Sync`. | We built a pass that is fed pages from QEMU's stream, with a queue for each channel (130 lines). Neither domains nor disks used it, and it was deleted. |
| Agreeing on a format | A set of named features, of which the destination returns those that it knows. | One version number cannot say that a host lacks just one feature. |

## What the hashes decide

A memfd's pass sends every page that the tracker names, and the digest then checks it. `Sync` drops a page whose hash equals the sink's, under the key that the digest also uses. So a collision there would pass the digest too. Its probability is 2^-64 for each changed page, whatever the tenant writes. A caller that wants an independent check makes a second sender with new keys.

## Counting CPU time

A move's report gives each step's CPU time. A check never waits, so its threads' clocks time it exactly. A channel's goroutine moves between threads as it waits for its socket, and tying it to one would add two thread switches to every wait. So the agent shares the rest of its process's time among its moves, by their bytes. That counts the scheduler and the collector too, and the sum over a host is exact.
