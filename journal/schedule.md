# The schedule

**Decision.** Moves share the links by need: each gets the least bandwidth at which its pre-copy converges well, and the rest
goes to as few moves as can use it. On a reduced `rack-slice` that took 1.08 times the wire bound, against 1.83 for one move
at a time.

**The problem.** A drain has to keep its bottleneck full, and a *hot* VM, one that dirties memory quickly, needs its path to
itself. One rule does not give both. A 900 MB/s writer converges alone on a 10 Gb/s link and never on half of one, so links
cannot simply be shared. But a 13 Gb/s uplink is wider than any one move, and a move sends nothing while it is set up, handed
over and checked, so they cannot simply be taken in turns either.

## Three schedules, measured

- **Equal shares** (`f619717`): every move starts at once, and TCP divides the links.
- **One at a time** (`4c67f13`, and the baseline, 459ba98): a move has all its links until its last page is sent.
- **By need**, which won: described below.

We made alternating runs on a separate machine of 32 vCPUs, with TLS and random memory. Times are given as multiples of the
wire bound. The first two scenarios are the public ones with a quarter of the memory and no extra endpoints, at `--scale 0.4`
and `0.2`, so that links and not cores set the pace; rack-slice also has a tenth of its requests. These runs predate the
direct handover, so each pause still includes the ledger's commit.

| | equal shares | one at a time | by need |
| --- | --- | --- | --- |
| rack-slice, bound 17.3 s | 30 of 120 moved in 40 s, with 478 aborts (one run) | 1.83, 1.82, 1.84 | **1.07, 1.08, 1.08** |
| its silence, p50 | 27 ms | 6.0, 6.1, 6.1 ms | 6.9, 7.7, 7.0 ms |
| its silence, p99 | 120 ms | 8.9, 23.9, 9.0 ms | 11.1, 12.0, 13.2 ms |
| sixteen-writers, bound 8.6 s | 0, 1, 0 of 16 moved in 30 s | 2.09, 2.13, 6 of 16\* | **1.97**, 7 of 16\*, 2.96\* |
| [hot-and-cold](../scenarios/hot-and-cold.yaml), bound 5.7 s | 2.08\*, 1.74, 2.51\* | 2.01, 2.01, 2.06\* | **1.27**, 2.29\*, 1.32\* |

\* The machine's own host was overloaded: a VM that stayed was silent for up to 37 ms. The same was true of the one rack-slice run
of equal shares, and for two of its three runs of the writers. The third was quiet, and moved one VM.

The estimates for rack-slice were 18.6, 18.6 and 18.5 s, and the drains took 18.6, 18.7 and 18.7 s. Sharing by need costs
about a millisecond of silence, since other moves now use the machine during a pause.

**When the machine runs out of cores, these gains disappear.** With all its requests and only 18 cores, the same rack-slice
took 1.72 times its bound at best, with a median silence of 22 ms, and twice (on an overloaded host) did not finish in 40 s.
One at a time did not finish either, but kept its median near 10 ms. The schedule had made things worse: see *wrong guesses*.

## By need

Each move has a **need**: the least of 1/16, 1/8, 1/4, 1/2, 3/4 or all of its path at which the forecast keeps its policy
unthrottled, with at most 8% more bytes and a pause at most half as long again. A web server needs a sixteenth, and a heavy
writer needs the whole path. At every change of stage the links are divided afresh, from nothing but the moves' present
state:

1. Moves in their hot passes (those after the first) keep what they need.
2. A move that needs most of its path takes it, and cold (first) passes on the same links wait. Waiting costs them a few dirty pages.
   Such moves go first, while there are quiet VMs left to fill the rest of the uplink.
3. What is left goes to as few moves as can use it, and first to a host whose own link has 90% as much work left as the
   bottleneck. That is what makes lopsided hosts finish together.
4. Last, links that no such move crosses are overbooked by a quarter, and the next move begins beside the last passes
   of a quiet one. TCP fills the gaps sooner than the controller could by granting new shares.

On each source, two to six moves are set up in advance, with a share of zero. Among jobs the smallest goes first, unless the simulator
says that this makes one late. The simulator calls the same function, which is why the estimates hold.

Placement matters as much. Sources that share no destination never wait for each other, so the planner gives sources
different destinations. When that does not fit, the planner searches for any packing that does: best fit first, with
backtracking, and with a fixed limit on its effort.

## Wrong guesses

- *Overbooking each link on its own.* What a host's link could not really carry was still counted on the uplink, which
  stood a sixth empty: 1.07 times the bound in the simulator, against 1.01 once overbooking came last.
- *A slow move leaves room for another.* True if its own destination is slow. If the machine is, each move added made
  the others slower and their pauses longer. Now none is added when most are slow.
- *A new grant takes effect at once.* With `x/time/rate` a sender sleeps out the wait that it was first given, so a
  move promoted from a trickle left the link idle. The pacer is our own for that reason.
- *A host that does not answer the controller is dead.* On a busy machine that cancelled healthy moves by the dozen. Once
  pages flow, only the source decides whether the destination has failed.
- *A critical host should come before hot VMs.* Over 1,109 random fleets in the simulator it took the mean time down by
  0.25%, and was not worth its code.

## What the scenarios showed

| scenario | found |
| --- | --- |
| [bad-destinations](../scenarios/bad-destinations.yaml) | A very slow destination was retried again and again (3.0 times the bound, on a busy machine). Now a source tries one other; if that is fast, every plan allows for the slow one (1.2). |
| [bursts](../scenarios/bursts.yaml) | A move that had been told to wait was taken for a slow one. A VM that looks too hot is watched for 1.2 s before it is refused. The estimate is still 15 to 50% short here: a quarter of a second seldom sees a burst. |
| [overlapping-drains](../scenarios/overlapping-drains.yaml) | A second drain's estimate left out the VMs that the first was moving for it. |
| [musical-chairs](../scenarios/musical-chairs.yaml) | A move's timeout ran from its first setback, so one that waited its turn was given up. |
| a store that goes back in time | A staged move that the ledger no longer had held its VM until its deadline. |

The next table has one run of each scenario, on a busy machine. The first row is the time, with the estimate in brackets, and
the second is the multiple of the wire bound. The silences there were caused by the machine, and are not given.

| lopsided-hosts | exact-fit | swarm | drift | hot-and-cold | bad-destinations | busy-links | bursts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7.0 s (6.9) | 3.4 s (3.3) | 3.0 s (2.9) | 7.8 s (7.8) | 7.3 s (7.1) | 10.9 s (9.1) | 7.8 s (7.7) | 6.5 s (5.2) |
| 1.08 | 1.15 | 1.19 | 1.20 | 1.27 | 1.27 | 1.45 | 1.51 |

[rack-slice-faults](../scenarios/rack-slice-faults.yaml), cut down as rack-slice was above, drained in 1.21 times its
bound with a destination crashed and both leaders killed (one run, on a busy machine, where VMs that were not paused
stalled for up to 133 ms and so failed it on silence).

Planning 1,200 VMs onto 3,960 hosts, simulation included, takes 0.49 to 0.65 s on one core of a busy machine
(`go test ./internal/controller/plan -bench .`), and took up to 1.9 s when that core was shared. Two fifths is the
simulator, and a third is scoring every host for every VM.

## What the schedule still does badly

In those 1,109 random fleets the simulated drain, less 0.3 s for its start and its last check, took a median of 0.99
times what the sources' links needed for all their bytes, and 1.03 at the 90th percentile. The worst, up to 1.48, are racks
of nothing but hot VMs behind an uplink of one and a half links: the half stays empty, because a cold pass at that rate
would be dirty again by its end. Splitting the uplink evenly might be quicker, but would lengthen every pause.

## Each heuristic's gain

Each heuristic was switched off by itself, and one drain was planned in each of 150 drawn fleets of 4 to 30 hosts. The figures are the simulator's estimate over the one with nothing
switched off. No real drain was timed, and no fleet had sick hosts or a second job.

| Switched off | Mean | Best | Worst | Verdict |
| --- | --- | --- | --- | --- |
| The largest VMs go first | 1.014 | 0.914 | 1.079 | Kept |
| Critical links come first | 1.005 | 0.993 | 1.113 | Kept |
| A critical move's uplink is not overbooked | 1.003 | 0.994 | 1.113 | Kept |
| Demanding moves go first | 1.003 | 0.988 | 1.054 | Kept |
| `sharedPenalty` | 1.001 | 0.998 | 1.123 | Kept |
| That penalty grew with the destination's backlog | 1 | 1 | 1 | Deleted. It changed one plan of the 150. |
| `unclaimedPenalty` | 1.000 | 0.958 | 1.050 | Kept for now, although it gains nothing on average |
| `fullHostPenalty`, `busyRackPenalty` | 1 | 1 | 1 | Kept. They changed 144 and 72 plans, and are meant to spread memory and later jobs' traffic, which this does not measure. |
| A source's moves count on its link from the start | 1 | 1 | 1 | Kept, because the choice between sick and busy hosts reads it |
| A first pass waits if most of it would be dirty again | 1 | 1 | 1 | Kept. These VMs write to only 30% of their memory, so it never applied. |
