# A rollout's windows

**Problem.** An operator who patches by night had only `ferry pause`, which is no end of a window: a move committed 7 s after it. A rollout also took no cap, exclusion or override.

**Choice.** A window has a *cutoff*. It is the deadline of every drain that the rollout orders, so the guard that already keeps a job's window, on the source host, keeps this one too. After it no claim is granted, and a rack that has had no command is reopened.

| Question | Options | Why |
| --- | --- | --- |
| How is a window ended? | Pause the drains; or **give each a deadline**. | A pause needs a leader at that instant, and leaves racks closed by day. |
| How long before the end is the cutoff? | A flag; the mean rack; or **1.25 times the slowest rack so far**, and `--return-within` at first. | With 1% of hosts sick, a third of racks wait out `--return-within`, so the mean would often run over. One hung command could then fill every window. So the rollout stops if that happens, and `ferry resume` forgets the figure. |
| Does a rack fit? | The rollout's estimate; or **that, and then the drain's admission**. | The estimate is from the first night. A refusal for the deadline costs the rack no try, unless it had nine tenths of the longest window. |
| Whose clock? | The controller's zone; a fixed offset; or **a zone's name from the terminal**. | Control machines run on UTC, and an offset is an hour off after the clocks change. The binary carries the zone database, which adds about 450 kB. |
| A start or end that a change of the clocks skips or repeats | `time.Date`'s choice; or **the first instant at which the clocks reach it**. | The first is unspecified. The second never works later than the operator said. |
| Is `--bandwidth` for each rack? | Yes, as for a drain; or **for all together**. | A cap that ten racks could exceed tenfold is no cap. Equal fixed parts waste some of it while racks reboot. |
| Does `--exclude` spare a place, or only keep VMs from it? | **Both.** | Either reading is natural, and doing both breaks neither. |

None of these options was timed.

**Left.** A deadline cannot be extended. Overrides apply to a VM that could not leave by the cutoff, even if it could in a whole window.

[Stripes](stripes.md) came later, with the rule for schedules on other days.

**Tests.** `rollout/windows_test.go`, `window/window_test.go`, `TestARolloutKeepsItsWindowsUnderFaults` in the simulation, and `TestARolloutWorksOnlyInItsWindowsAndSparesWhatItExcludes`.
