# The long checks, after the reviews' fixes

**Finding.** The million steps **failed** in 12 of 10,000 runs, which showed three defects and two wrong rules. All have been fixed since, as the table of seeds says. A soak found no second copy, no wrong memory and no VM lost
without an excuse, but two of its 37 rounds failed on lost requests.

These ran at commit 47fa017a, unless another is named, on a machine that had much other work. Its hypervisor took from 0 to 23% of the processors' time, by the minute.

| Check | Result |
| --- | --- |
| [The simulation](../docs/simulation.md), seeds 1 to 10,000 | **12 runs failed.** |
| The same at db9e78c3, seeds 10,001 to 10,800 | Passed. A longer search there was stopped for want of time, and gave no result. |
| The same at 74b6396, after the fixes, seeds 1 to 1,000 | Passed. So did the twelve seeds. |
| `TestEveryHistory -deep` | Passed. Its largest search had 11,967,946 states. |
| The soak's seed 9100, which showed [bug 132](bugs/bug-132-asked-and-never-polled.md) | Passed: 137 moves under 18 faults. |
| A soak from seed 497000, on six cores | 5,168 moves, of which 4,642 committed, under 665 faults. **Two of 37 rounds failed.** |
| A soak at db9e78c3, from seed 508000 | Nine rounds passed, with 1,251 moves under 166 faults. The tenth was stopped for want of time. |

## The simulation

Seven of the seeds, with at least one from each row, were played again at b24a3eb2, and failed in the same way.

| Seeds | What happened | Cause |
| --- | --- | --- |
| 632, 6738 | **A VM came to a rack whose maintenance had said `safe`.** A move to the rack was waiting, and the rack was cordoned and drained. `ferry uncordon` then let the move in. | A drain's hold lets an earlier order's VM in. `isOpen` takes the cordon for proof that none can come, but a cordon can be lifted while the maintenance goes on. Since fixed, as [bug 160](bugs/bug-160-a-cordon-passes-for-a-seal.md). |
| 909, 1903, 2115, 5449, 8878, 9267 | **A move's deadline ended as much as about 5 s late,** after the store had begun again. | `SubmitJob` waits for the hosts to report a VM that the store has forgotten, and the deadline counted from the end of that wait. Fixed since, as [bug 159](bugs/bug-159-a-deadline-that-starts-late.md): all six seeds pass. |
| 1685 | Just after a wipe, `ferry host check` called a host safe whose record was open. | The check took a host that the store had forgotten for closed. That is [bug 161](bugs/bug-161-safe-before-the-hold-is-back.md), which is fixed. |
| 3017, 4578 | A scheduled drain moved nothing for 8 s of its window. In both, the store had begun again, and a host had lied about its incarnation. | The rule was wrong. The liar had never reported, and a controller had restarted, so each VM might have been running there. The job said so, and [the threat model](../docs/threat-model.md#root-on-a-host) allows that wait. The rule now excuses this case alone. An independent review found it looser than before by just that case, which came up once in seeds 3000 to 3099. The threat model of release 0.1 did not yet name that wait; it came with [bug 34](bugs/bug-34-unproven-moves.md). |
| 9420 | Just after a change of leader, a plain drain was accepted without `--now` beside a schedule. The store had been restored. | The rule was wrong. The new leader put back a hold that the restore had lost, so the drain finished a maintenance that had begun, which needs no `--now`. The rule dated that hold from its return, after the order. It now goes by when the hold was first recorded, and the seed passes. An independent review took out the need for `--now`: the old rule and the new caught that in the same 28 of 120 seeds. |

## The soak

In both failed rounds an emulated guest was a second or more behind when it was paused, and its destination's outgoing packets were cut as it resumed.

| Seed | Requests without a reply | The cut | Writes among them, and those that the guest carried out |
| --- | --- | --- | --- |
| 497003 | 380 | 91 ms | 193, 193 |
| 497023 | 1,186, of which the judge blamed 790 | 830 ms | 568, 568 |

So the requests reached the guest, and only the replies were lost, most likely in the cut. In each round, another move of a guest that was about as far behind met no cut, and lost nothing.
[The judge's rule for a VM that is behind](bugs/bug-67-failed-soak-rounds.md) covers neither case. **The failures stand,** and neither the judge nor the seeds were changed.

Why the guests were behind is not proved. In a later round with Linux guests, a thread of QEMU waited for a core for up to nine tenths of the time, but we did not measure that in these two.

Some rounds made few moves: 37 in seed 497032, where about 150 is usual. Played again while the hypervisor took a fifth of the processors' time, its moves took seconds each and used up their steps' deadlines.
That run was stopped before it was judged. One of its refusals named an empty bottleneck, for a job whose only destination did not answer.
