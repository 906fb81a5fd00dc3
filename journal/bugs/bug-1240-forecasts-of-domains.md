# Bug 1240: wrong forecasts refuse domains at the default policy

**State:** fixed. A study of the silence of moves found it.

**How it showed.** A domain of 64 GiB was refused with "a pause of up to 29ms". One of 1 GiB was refused four times of four, once its hosts had learnt that its kind adds 36 ms.
On starved cores, one of 16 GiB had 56 pauses called off in four minutes, 37 of them after more than its `max_silence`.

| Cause | Fix |
| --- | --- |
| The forecast charged 11 ms for a scan of page tables, which a domain's move never makes. | A domain whose pages Ferry carries is charged none. |
| The measured pause lasted until `Finish` returned, 11 to 17 ms after the guest ran. | The destination says for how long the guest has run, from libvirt's event for QEMU's `RESUME`. |
| All of the pause had to fit into half of `max_silence`, although the watchdog limits only the part before the release. | The time after the commit is learnt as a warm-up, which counts only as silence. |
| The rereading of suspect pages passed for the whole-memory check, and so excused six more late pauses in each attempt. | It excuses none. |
| Attempts followed each other within 5 s, whatever their pauses had cost. | An attempt ends after two pauses that outlasted `max_silence`. From the second such attempt on, the task rests for 5 s, doubling up to a minute. |

**Afterwards,** on QEMU 10 and quiet cores, 37 moves of 37 took one pause each at the default policy: 16 of 1 GiB, 10 with eight vCPUs, 5 of 16 GiB and 6 of 64 GiB. The guest had no operating system, and used 256 MiB.
On a crowded machine, before the pause was shortened, the same domain took 29 ms up to its release, and was still refused. That forecast was true.

**Tests.** `TestADomainIsForecastNoScanOfItsPageTables`, `TestADomainIsNotPausedAgainAndAgainBeyondItsSilence` and `TestAVMWhosePausesKeepBreakingItsSilenceIsTriedSeldom`.
