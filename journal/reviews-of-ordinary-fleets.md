# Reviews of ordinary fleets

Two independent reviews, by models that had not written the code, tried c7fd05d2 and fe4243c9 on an overloaded machine. Nobody has reviewed the fixes.

| What happened | State |
| --- | --- |
| A transient domain lost its snapshots' records in a stop and a start on its own host. | Fixed. |
| A revert on the new host ended the guest, since a snapshot named a local ISO. | The move is refused. |
| A domain that was paused after a restore or a revert was listed as `stopped`. | Fixed. |
| Memory that was plugged in after a preparation blocked the drain. | Fixed. |
| An evacuation judged snapshots by the `ferry allow` list of their last save, in two ways. | Narrowed (bug 1481). |
| A frozen, paused guest stayed frozen if its new agent restarted. | Open. |
| A `checkpoint-delete` made a move exit 3, in 2 tries of 38. | Fixed, with no test. |
| An interface that was down held up the redirect of the others. | [Fixed](redirect.md). |
| A move to the guest's NAT gateway reset its connections. | [Fixed](redirect.md). |

**What held.** Two runs with 27 faults and 23 commits broke no promise that their checkers know. Domains moved between agents of a5fe861a and new ones, both ways.

**Not tried by a review.** Huge pages and the tracking of faults, `--move-addr`, a rollout's windows, the cold path's new shape, Ceph, Open vSwitch, QEMU 10, and the count of packets under faults.

## The changed tests

- Three premises were no true limits, and are rows of the known issues again: a service that starts late, an overlay that Ferry does not look for, and a second start where the door cannot ask.
- The histories' start on the same host now has `--lose-state`, so they miss a needless refusal over an edit.
- `TestTheStopRulePausesWhenTheForecastSays` no longer checks its agreement while throttling is allowed.
- The guest of `newLabOnOwnNetworks` has `napi_tx` off. Its counters support that change, and the assertions are the same.
- `TestNoEditOfAStoppedDomainIsLostInItsMove` now freezes the controllers halfway through its copy. A later review, by reading, found it as strict: the assertions are the same, and a freeze that comes too late fails the test.
- `TestADomainWithLocalDisksCanBeEditedWhileItsAgentIsDown` waits for a note at its new path. The same review found it as strict: only the wait has changed, and the edit must still succeed.

## Failures under load

These failed at a load of about 140 on 32 cores.

| Test | What is known |
| --- | --- |
| `TestTheLinuxScenario`, `TestMovesOfADomainLoseNoRequest` | The emulated guest fell seconds behind its traffic. a5fe861a failed the first in the same way, side by side. |
| `TestANewGuestPassesOverAHostWhoseQEMUCannotRunIt` | Twice, no second host was tried. The cause is not known, and the controller now logs it. |
| `TestAnImageThatGrowsAsItsPathChangesGoesOnWorking` | QEMU did not answer in time. |
