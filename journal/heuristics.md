# Which heuristics earn their place

The rules in `precopy` and `vm` that were added on a noisy machine were taken out one at a time. Three were deleted, and the rest now say in `tuning.go` what they rest on.

**The method.** Each variant made three alternating runs of one stand-in that moves back and forth, on 32 vCPUs with a load of 35 or more from other work.
So only large differences mean anything.

- *Roomy:* 256 MiB at 700 MB/s on 10 Gb/s; 60 moves for each variant. No pause was called off, so most of the rules never acted.
- *Starved:* 900 MB/s and a `max_silence` of 20 ms, with the lab on four cores beside four busy loops; 45 moves each. None aborted.
- *Thin:* 32 MiB at 105 MB/s on 1 Gb/s; 45 moves each.

| Rule | Without it | Verdict |
| --- | --- | --- |
| Eight tries for a floor above 3 ms (117b90f) | Thin: the last pages took 7.8 ms at p90 instead of 0.57, and the silence 13.3 ms instead of 6.4. Moves took 0.66 s either way. | Kept |
| Wait for the last pages to land after a long last pass (448f8ea) | No move aborted, of 105 roomy and starved ones. We did not count how often the rule had acted. | **Deleted.** A long copy still waits, since it has much to lose. |
| A margin after a late pause (448f8ea) | Starved: 7 pauses were called off instead of 2, but other variants had from 3 to 10, so that is noise. | Kept, by reasoning: it is what throttles a VM whose pause only just fails. It now has a test. |
| Try the policy's whole slowdown before refusing (e86bf26) | In a model with no stalls at all, 32 of 720 profiles were refused that fit with it. | Kept |
| Stall longer only an even writer (3323988), and only while passes fill the path (ca8bcb6) | With both, 58 of 1,440 modelled VMs were slowed too far. | **Both deleted**, for [one rule](one-throttle.md). |
| Spin for 400 µs for a keeper's answer | Roomy: the median stop took 0.25 ms, against 0.18 to 0.23 in the five other variants. | Kept; it agrees with [the gate](gate.md). |
| A stand-in's writers answer an overdue frame (563bb65) | No difference that we could see: starved silence was 16.7 ms at p90, against 7.9 to 19.1. | Kept for now. It was made for the worst of 120 VMs, which one VM does not test. It is the lab's guest, and not Ferry. |
| A long copy outwaits a longer bad spell (ad4bc2e) | Not tried: it acts only on a copy of over 3 s that is stuck. | Kept |

**The wrong guess** was that the eight tries were only for bad luck, as their comment said. They mattered most for a VM that writes nearly as fast as its
link carries. We infer that its passes shrink so slowly that a little jitter makes two in a row look like a floor.
