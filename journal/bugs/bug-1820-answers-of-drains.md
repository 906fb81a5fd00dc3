# Bugs 1820 to 1825: wrong answers of drains, forecasts and the history

**State:** fixed, but 1821 not for a hold that outlasts the kept copy. Independent reviews found 1820 to 1824.

| Bug | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| 1820 | A drain ended `partial`, and could not say where a VM was, as Ferry fenced that VM's hung host. | A drain skips a fenced host's VMs, but only those without an open move. Such a move stays open until the evacuation. | The task is skipped too, once the destination shows that the VM has not arrived. If the destination is silent as well, the drain is still `partial`. | `TestADrainSkipsAVMWhoseHostIsFencedInTheMiddleOfItsMove` |
| 1821 | A prepared drain gave up a VM whose hold ended in time. | The hold cancels the move, and the task was then judged by its whole memory. | A postponed task remembers what it had left to send. The source still aborts a move that turns out too late. | `TestADrainMovesAHeldVMInTheTimeThatItsKeptCopyNeeds` |
| 1822 | `ferry history` did not know a group or `vm/NAME`. It exited 2 with `--since`, and listed nothing without. | It compared the name as typed. | It resolves names as other commands do. A name that nothing has is taken for a deleted VM's. | `TestTheHistoryTakesTheNamesThatOtherCommandsTake` |
| 1823 | An attempt said that memory was not identical, on a destination that had freed it. | The guard frees pages before the agent hears of that. | The destination looks at the guard's token after it has summed pages, and after any failure. The guard takes that token before its first page. | `TestASinkThatIsFreedDoesNotPassForAFaultyOne` |
| 1824 | A script that captured `ferry lab up` hung, with a `storage_link`. | The storage's server inherited standard error. | It has a log. | `TestALabWithAStorageLinkLeavesItsCallersOutputClosed` |
| 1825 | A running job's forecast was several times too long. | See below. | | `TestARackWithUnevenLinksIsForecastWithinAThird` |

For 1821 we rejected giving every task with a kept copy all its time. A VM that fails to converge has such a copy too, and would have missed its restart of last resort.

## The forecast

Our first guess was that slow links were counted twice, in the simulation and in its stretch. They were not: the simulation goes by the configured rates.
The stretch went by how fast the last move's end came nearer. That end also recedes when a move leaves a slow destination, so a job that sent steadily could seem to gain nothing, and be stretched eight times.

The model of a rack in `jobs/job/rack_test.go` shows it, with eight sources at a stated 10 Gb/s. These are the forecast over the time that was really left, from 10 to 70 s into one run of each.

| Links | Before | A simulation at the measured rates alone | Now |
| --- | --- | --- | --- |
| All as stated | 1.0 | none is made | 1.0 |
| All sources at 3 Gb/s | 2.4 to 2.5 | 1.0 | 1.1 to 1.4 |
| One source at 1.5 | 1.2 | 1.0 | 1.0 |
| Four of nine destinations at 2 to 4 | 1.5 to 2.2 | 1.0 to 1.3 | 1.0 to 1.3 |
| Six hosts at each end at 2 to 9 | 1.5 to 2.1 | 0.9 to 1.0 | 0.9 to 1.0 |
| The same, with two more destinations | 1.0 to 1.5 | 0.7 | 0.7 |
| Six at each end at 1 to 9, behind a narrow uplink | **0.5 to 0.8** | 1.0 to 1.7 | **0.5 to 0.8** |
| An uplink at 10 of its 27 Gb/s | 0.8 to 0.9 | 0.9 | 0.8 to 0.9 |

The old stretch now stands only as far as one of two others bears it out: the pace of all the job's bytes, or a second simulation at the measured rates. So no forecast is longer than before.
The measured rates alone know nothing of waits and failed attempts, and were up to three times too long later in the run behind the narrow uplink. The bytes alone would miss one slow host among many.

A forecast can still be half too short, as that row shows, and over twice too long in a drain's last seconds. The rack of 106 machines, where it was first seen, has not been drained again.
