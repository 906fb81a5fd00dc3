# Forecasting a prepared drain

**Decision.** Each agent reads up to 512 pages of every VM every ten seconds, and notes when each 256-byte block last changed. That gives how much a copy lacks after any wait, and the planner
forecasts from it.

## The problem

A prepared drain sends what has changed in half an hour or more. Ferry forecast that from a profile of a quarter of a second, and printed the result as "up to". Seven forecasts of one
drain of four real guests ranged from 93 to 1,380 MiB, and it sent 1,410. A quarter of a second either meets a garbage collection or does not, and it cannot show a page cache that is replaced every twenty minutes.

## What real memory does

Eight programs were each sampled every 10 s for half an hour, at commit 4f10028. Each had about 1 GB, and a sixteenth of the load that we guessed for a VM of 16 GB. The programs are real. **The loads and the data are
invented:** keys follow Zipf's law, and records are random identifiers with English prose. The last four ran in Linux guests, which `ferry bench guests` builds again.

| Blocks changed, in % of non-zero memory, within | 1 min | 5 min | 10 min | 30 min | zstd's ratio |
| --- | --- | --- | --- | --- | --- |
| PostgreSQL | 1.5 | 5.7 | 10 | 23 | 2.4 |
| Redis | 1.8 | 5.6 | 8.4 | 14 | 2.6 |
| a JVM | 47 | 49 | 51 | 56 | 3.0 |
| a Go service | 52 | 56 | 58 | 63 | 2.8 |
| a PostgreSQL guest | 8.2 | 35 | 57 | 80 | 2.4 |
| a Redis guest | 12 | 40 | 44 | 52 | 2.3 |
| a JVM guest | 32 | 39 | 40 | 47 | 3.2 |
| a quiet guest | 1.0 | 2.6 | 3.5 | 5.3 | 2.7 |

## The options

| Option | Verdict |
| --- | --- |
| Keep a longer history of the pages that [the sampler of bursts](bursts.md) protects | Only considered. It sees written pages, where a patch carries changed blocks: 54% against 23% for PostgreSQL. It has 16 windows, each of which splits a huge page. It also stops for as long as a move holds the tracking, which is the whole wait. |
| **Hash the contents of scattered pages** | Chosen. It takes about a millisecond every ten seconds and 128 KiB for each VM, causes no fault, and goes on during a move. |

Bursts still come from write tracking, because they must be seen within a fraction of a second. One historian for each VM runs both, and a profile carries the bursts, the long curve and the ratio.

## Wrong guesses

- **That a curve goes on as it began.** Real curves bend. With five minutes of the four guests' curves, continued by their last exponent, the planner forecast 844 MiB on the wire, and with the whole half hour 636. Two thirds of the exponent gives
  632. That factor was fitted to these same eight programs. A VM with an hour of history needs none of it.
- **That any pages show how memory compresses.** In windows of two pages, a JVM guest seemed to shrink 2.6 times, and whole frames of it shrank 3.4 to 3.8 times. The ratio now has windows of 16 pages.
- **That a copy which exists stays as fresh as it is.** A schedule that took over a preparation was forecast with what the copies lacked at that moment.

The first half of a VM's history is left out, because booting rewrites everything. The history does not survive a move or an agent's restart.

## Measured

`sudo ferry bench guests` builds the four guests, prepares them, schedules their drain for half an hour later, and compares it with the forecast.

The target was 0.18 of the guests' 3.3 GiB on the wire, against 0.33 before, and a forecast within 30%. Refreshing had a real rack's share, 1.96 Mb/s, for the whole wait, so the sweep could add nothing.

| The guests' history when the drain was scheduled | On the wire | Before compression | The forecast, half an hour earlier |
| --- | --- | --- | --- |
| 45 minutes | 534 MiB, or **0.157** | 0.34 | 491 MiB: 8% too low |
| 20 minutes | 511 MiB, or **0.150** | 0.33 | 590 MiB: 15% too high |

**These are two runs, and not three, on a crowded machine.** Three earlier runs lost their copies when the machine's disk filled up, and two of those labs were then driven again by hand, with builds from just before
and after commit 997f40b. The guests were short of CPU, and their loads were not read: PostgreSQL changed half as much in ten minutes as in the table above, so a quiet machine would send somewhat more. The lost runs had been
forecast at 872 to 972 MiB from histories of 10 to 13 minutes, which would have been far too high.

**A short history forecasts badly.** On a quiet machine, guests that had worked for two and a half minutes were drained 90 s after their preparation. They put 0.078 of their memory on the wire in each of three runs, and the
forecasts were 58 to 68% too high. For guests that had only just booted, and a wait of 5 s, they were from 42% too low to 192% too high.

A real guest also shows a rhythm of bursts in a few sampled pages, which the planner took to write all over its memory. That added 245 MiB to the forecast for a guest that changed 5, so the long curve now bounds it.
