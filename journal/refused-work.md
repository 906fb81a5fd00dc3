# What we kept of the work that the gate refused

We kept its fixes, comments and manual, and left out its changes for speed and its features. Some entries of this journal, and [the results](../docs/results.md), were measured with what is left out.

| Left out | Why |
| --- | --- |
| The reflector's single sweep, the changes of bugs 441 and 442, more checkers in a pause, a longer lead time, the order of raising priority, and a domain's earlier last flush | They are for speed, and nothing shows that they had no part in the gate's four failures. |
| Rollouts of part of a rack | It is a feature, and changed what `FERRY_RACK` means. |
| Small domains of the lab without padding | See [bug 331](bugs/bug-331-a-silence-outside-the-pause.md). |
| More packages tested at once, and more tests outside the gate | They only shortened the gate. |

The four tests were `TestMovesOfADomainLoseNoRequest`, `TestANewGuestPassesOverAHostWhoseQEMUCannotRunIt`, `TestFaultsWithLinuxGuests` and `TestDrains`. They pass without those changes. We have not found why they failed.
