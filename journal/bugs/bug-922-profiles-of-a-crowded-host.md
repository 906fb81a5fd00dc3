# Bug 922: a drain spends its whole window waiting for profiles

**Fixed.** An independent review saw an accepted drain of some hundreds of tiny VMs move only three, on crowded cores.

**How it showed.** We drained 240 VMs of 4 MiB from three hosts on four crowded cores, with a deadline of 10 s. Twelve moved. All 160 of two hosts stayed, because the host "has not measured how the VM writes".
With modelled hosts, which measure nothing, 400 such VMs drained in 7.1 s.

**Causes.**

1. The controller asked a host for all its profiles in one call of 3 s. A profile takes thousands of system calls, and one that is delayed starts over, up to three times. A late answer was lost whole, and the next call repeated all that work.
2. A move waited 20 s for its profile, however little time its job had.

**Fix.** A running job asks for twelve profiles in each call. A move waits for at most a third of the time that it has left, and then starts without a profile, as it did after 20 s.

**Afterwards.** These runs shared their cores with other tests, so they differ more by chance than by the fix. None of the four named a missing profile.

| VMs moved, of 240 | Before | After |
| --- | --- | --- |
| In 10 s | 31 | 0 |
| In 30 s | 24 | 80 |

**What is left.** Such a drain is still accepted, and still ends partial. Its estimate of 3.7 s counts links and routes, but not cores. In one sample the keepers and hypervisors took half of those, and the daemons a third.
The review's hundred attempts that ran out of time were not repeated; we saw up to 26.

**Cost.** A new leader needs a quarter of a second for each twelve VMs of a host, where it took that long for all.

**Tests.** `TestAHostThatIsShortOfCPUIsAskedForAFewProfilesAtATime` and `TestAMoveDoesNotSpendItsWindowWaitingForAProfile` failed before the fix, and passed 20 runs under load.
