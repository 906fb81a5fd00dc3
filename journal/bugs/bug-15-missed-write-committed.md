# Bug 15: a move commits a write that tracking has missed

**State:** fixed in part. For a large VM no fix is possible. For a small one whose host is busy, the bug is open after five attempts.
Since this entry, [the check has become cheaper, and every other pause reads the recently written pages](../mapped-hash.md).

**How it showed.** A test wrote to a VM's memory through its file, which tracking cannot see, seconds before the pause. The move committed, and the source deleted the only right copy. Its event said a plain `committed`, and the VM could be moved again.
No natural way to miss a write is known.

**The cause.** Only a prepared move compared the memory before its pause. Only an aborted move marked the VM.

**The fix.** A page that has changed and is not known to be dirty aborts the move, and marks the VM so that it is not moved again. The source reads its whole memory for such pages:

1. after the cold pass, while the VM runs, unless a prepared copy has been compared already (`pages.Sender.CheckTracking`);
2. in the pause, after the last pages, if the pause is expected to have the time (`precopy.CheckRule`). This leaves no write unseen;
3. after the commit, as before. If that check fails, the source tells the destination, which marks its copy. The source tries that for 5 s. The event `move.outcome` has a reason, and the detail `memory=damaged`.

**Why no fix is possible for a larger VM.** A missed write leaves no trace but its bytes, and can be in any page. So whatever finds it must read every allocated page, after the last moment at which the page could be written, which is the pause.
It must also do so before the destination lets a client see anything that depends on the page. All that reading is therefore silence. The fastest that has been measured is 32 GiB in about a second, on sixteen threads, so the 25 ms that a pause may take of a `max_silence` of 50 ms cover under 1 GiB, on
a host that does nothing else. To check each page only when the guest first touches it on the destination is no way out. The guest then waits a round trip for each page, and it chooses how many it touches before it answers, so its silence has no bound.

**Which pauses have the time.** At first, only those of a VM whose whole size could be read in a tenth of `max_silence`, and a check that ran late was skipped. An independent review found that the proof does not cover that. Now:

- The check is expected to take as long as the first reading did, or as one thread needs for the allocated memory at 2 GB/s if that is less. A prepared copy is read for that purpose, unless the answer is plain.
- A pause makes the check if that time and its rehearsal fit in the half of `max_silence` that any pause has. A guest's warm-up counts twice there, since it often outlasts its forecast.
- A check that runs late has its pause called off. The source logs a warning, and goes on without the check, after three pauses that had too little time for it, or six late ones in all whose check took over a tenth of `max_silence`.
  They do not count among the move's five, so the check makes no VM unmovable.
- The check used to excuse a changed page that tracking had seen, although no pass follows the last. That now calls the pause off too.

**An independent review of that rule** found two faults in it, which are fixed.

- A long check lost packets, since a port holds only 16,384 frames. A VM of 8 GiB with a `max_silence` of 6 s was paused for 1.6 s, and lost 19,252 requests. Now a check that has lasted 40 ms is given up once the VM's port has
  been given 4,096 frames (`source.TestALongCheckEndsBeforeTheVMsPortIsFull`).
- The check hid the saving of the devices, which goes on beside it. So a checked guest taught the fleet too short a pause for others of its kind (`source.TestACheckDoesNotHideTheTimeThatTheDevicesTook`).

**A third attempt** took up four cases that the proof does not cover. Its answers to the first two were undone.

| The check was left out | The attempt |
| --- | --- |
| if a busy host had slowed the first reading, or the last pass | **Undone.** The reading was timed by its threads' own clocks, which stand still while they wait for a core. A slow last pass did not count against the forecast. Reading again at a pause's priority was considered, but that would hold up the running guests. |
| if it did not fit beside twice the guest's warm-up | **Undone.** The warm-up counted once. |
| if other VMs of the host got many frames | The forwarder counts each port's frames. A check that is given up for the VM's own now has its pause called off, as one of the three. |
| after any three late pauses | A pause whose check ended in good time counts only among the six, whose rests outlast the 1.5 s for which a host may be slow. |

A drain of 24 stand-ins of 72 to 200 MiB, with the default policy, was played on four cores of a busy machine, which all its hosts shared. Each row is one run.

| Rule | Busy loops beside it | Outcome | Moves that made the check | Pauses of those that committed | Median silence |
| --- | --- | --- | --- | --- | --- |
| before | 0 | drained in 12 s | 0 | 24 | 8 ms |
| the whole attempt | 0 | drained in 19 s | 13 | 54 | 26 ms |
| the whole attempt | 0 | drained in 16 s | 15 | 59 | 26 ms |
| before | 8 | drained in 37 s | 0 | 24 | 6 ms |
| the whole attempt | 8 | drained in 36 s | 17 | 53 | 25 ms |
| abort, and never drop the check | 8 | **not drained** in its 60 s | 19 of 23 | 34 | 26 ms |

**Why half of it was undone.** An independent review played the attempt and its parent in turn, on the same cores of a busy machine. A host that slows the first reading slows the pause's too. So the attempt
paused VMs three to six times for half of their `max_silence`, and then often moved them unchecked after all.

| What was played | Rule | Pauses called off | Moves that dropped the check | Result of each run |
| --- | --- | --- | --- | --- |
| 24 stand-ins of 64 to 192 MiB, on four cores | before | 1 to 2 | 0 | drained in 11, 13, 15 and 17 s; median silence 6 to 10 ms |
| | the whole attempt | 32 to 41 | 9 to 11 | 14, 18, 18 and 20 s; 26 ms |
| | now | 2 to 3 | 0 | 15 and 19 s; 8 ms |
| 8 moves of an emulated guest of 256 MiB with a `max_silence` of 200 ms, on two cores | before | 0 to 3 | 0 to 1 | median silence 153, 173 and 184 ms |
| | the whole attempt | 27 to 31 | 7 to 8 | 168, 190 and 219 ms |
| | now | 0 | 0 | 141 and 145 ms |
| `linux`, on two cores, which are too few for it | before | 0 | 0 | drained in 12 s; worst silence 1.1 s |
| | the whole attempt | 37 | 8 of 8 | 71 s; 24 s |

On four cores that guest had no pause called off by either rule. Every rule had some silences over `max_silence` on cores this crowded, so those counts decide nothing. But tenants would meet the extra pauses in every busy drain, and a missed write has never been seen.
The review also replaced agents of 4cce483 under 1,000 pings a second, and went back and forth: the new table cost no packet, and the host was then drained.
A stand-in of 3 GiB with a `max_silence` of 4 s and 30,000 requests a second had three pauses of up to 240 ms called off for its frames, moved unchecked, and lost none.

**What is left.** The proof does not cover these cases, in which a missed write is still committed, and found just afterwards.

- The first reading, or the last pass, was slow because the host was busy. Nothing is logged then.
- The check would fit if the guest's warm-up counted once. An emulated guest with the default policy is never checked.
- Three or six pauses have run late. The host may have had the time a moment later, or it may have been the destination that stalled, and the source cannot tell.

To abort in that last case was tried, and is the last row of the first table of runs: twelve attempts were aborted for five late pauses each, and one VM was still on the rack at the deadline. To abort in all but a move's last attempt was not built. A drain has no last attempt but by its deadline, and an attempt is
only five more pauses on the same host, so that would be the present rule with a larger number. Any number leaves a spell that outlasts it.
To make the check while the destination loads the devices would show which of the two is late. But a destination that dies after it has reported that it holds the VM leaves that in doubt, and this would stretch that window from a millisecond to the whole check.

**A fourth attempt** followed a review of Ferry's stated limits, which found that the marked test had been turned round. By then a check could overlap the handover.
After six late pauses the source now always lets it, where it used to drop it. A check that ends in time then makes the destination wait for nothing, so further late pauses count among the move's own five, and the move aborts rather than commit unchecked.
No stall of a destination or a link now costs one of Ferry's own VMs its check. The price is that those last five pauses are longer, and that their check competes for the cores.

**A fifth attempt** did the same for a domain. Its check sends the pages that it finds, which the destination needs before it loads the devices, so it was dropped after six late pauses.
From then on it now only reads, beside the handover. A difference calls the pause off, and the next migration sends the page (`source.TestADomainsCheckBesideItsHandoverLetsNoMissedWritePass`).

One case stays open, beside the first two of the list above: the check itself has overrun three pauses. To insist there is the row that did not drain, and the only other way is to break `max_silence`.

**What it cost.** One more reading of the allocated memory on the source, during which the move sends nothing. For a VM of 2 GiB on four overloaded cores, the time from the end of the cold pass to the pause went from
0.1 to 0.4 s to 0.5 to 1.2 s (four moves each). Forecasts count that reading at 30 GB/s, which is about the measured rate. The cautious rate of the check after the commit was tried first: it added an eighth to the estimate for a large VM, and
would have refused moves that can end in time. The hosts have a new message, which those of 0.1.0 ignore.

A VM that is checked pauses for longer, up to half of its `max_silence`. Four cores read 64 MiB in 7 ms, 128 MiB in 13 ms and 256 MiB in 20 ms. So with the default policy, that concerns VMs that have touched less than about 250 MiB, which
is most of the lab's. Those pauses used to take about 4 ms. On a quiet machine `rack-slice` still keeps its `silence_p99` of 20 ms, but `many-small` misses its 15 ms by more than before ([the results](../earlier-results.md#what-the-fixes-since-010-cost)).
On three busy cores, a drain of 24 VMs of 32 to 128 MiB had a median silence of 11.0 and 11.9 ms, and 6.9 ms before this change. The worst was 23 and 32 ms, and 17 ms before. Each VM moved with its first pause.
A prepared drain may be slower by the timed reading: `prepared-faults` took 1.8 to 3.0 s in three runs, and 1.4 and 2.8 s before.

The forwarder looks into one more table for each frame that it delivers, which was not measured.

A pause still ends, or is called off, by the same shares of `max_silence`. But one that is checked may leave only half of it for a stall in the commit, where a quiet VM used to leave nine tenths.
A generous policy is now used: that VM of 8 GiB was silent for 1.4 s under less traffic, and for 12 ms without the check. The lab's judge then also failed it for a slowdown of 1.00, in a second that lay within the pause.
The judge was wrong: `max_slowdown` bounds throttling, and it had judged that second by the millisecond that the pause left of it. It now takes a second of the time between pauses (`judge.TestAPauseIsSilenceAndNoSlowdown`).

**Tests.** `TestAWriteThatWasMissedBeforeTheHotPassesStopsAnOrdinaryMove`, `TestAWriteThatWasMissedAfterTheLastCheckStopsTheMove`, `TestAMissedWriteStopsAMoveWhosePauseHasTheTimeToFindIt` and
`TestAVMThatHasMovedWithAMissedWriteIsMarkedOnItsNewHost` in `internal/agent`; `source.TestAPauseWhoseCheckRunsLateIsCalledOffUntilTheCheckIsDropped`, `pages.TestTheCheckInAPauseExcusesNoWrite` and
`precopy.TestAPauseChecksTheMemoryOnlyIfThePolicyHasTheTime`. `source.TestLateHandoversDoNotCostAVMItsCheck`, `source.TestAPauseIsCheckedOnlyIfItHasShownThatItHasTheTime`, `source.TestABurstOfFramesDoesNotCostAVMItsCheck`
and `forwarder.TestAPortCountsOnlyItsOwnFrames`. `source.TestNoStallOfADestinationCostsAVMItsCheck` covers the fourth attempt, and `source.TestNoBusySpellOfItsHostCostsAVMItsCheck` is marked for what is left. Two of the judge's planted bugs take the first two checks out too, so that they still reach the judge.

**Runs.** The fifth attempt was played in a build whose checks always overlap. A planted write had its pause called off, and then arrived. No test brings a real domain to six late pauses.

**Without the fix.** An independent review took the fifth attempt out. Its test failed if the check ignored a difference, but passed if no pause called the check.
`source.TestNoStallOfADestinationCostsADomainItsCheck` now plays a domain's pause from a recorded stream, after each number of late pauses up to eight. It fails if the check is dropped, and if it still precedes the handover.
