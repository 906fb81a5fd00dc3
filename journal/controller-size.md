# Where the controller's lines are

The controller has 39,500 lines without its tests. The aim was fewer than the 25,400 of 85a756e2, and we missed it.

| Part | 85a756e2 | Now | What it gained |
| --- | --- | --- | --- |
| `jobs` | 8,900 | 12,200 | Hosts' health, a loop that follows changes, restarts of stuck VMs |
| `plan` | 2,900 | 5,500 | Making room, lanes, local disks, ranked destinations, overrides |
| `inventory` | 2,500 | 3,800 | The feed of changes, pages, tallies |
| `rollouts` | | 2,800 | New |
| `diskmove` | | 800 | New |
| The root package | 7,000 | 1,100 | It was split into packages. |
| All other packages | 4,100 | 13,300 | The root's 5,900 lines, continuous backups, checkpoints, evacuation |

We looked for lines that could go without losing a behaviour, and found none. `deadcode ./cmd/ferry` lists no function of the controller, and a search for repeats of six lines finds only imports and lists of constants outside the tests.
Switching off [each of the planner's heuristics](schedule.md#each-heuristics-gain) had removed one. So a smaller controller would have to do less.
