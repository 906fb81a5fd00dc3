# Leads on the controller's orders and answers

Independent reviews of maintenance, of the record of clients and of the design left these. Unless its entry says otherwise, a bug was reproduced in a unit test or with in-process daemons, and not in a lab.

## Reproduced and fixed

| Lead | Bug |
| --- | --- |
| Hosts that are quickly evacuated stop no rollout. | [882](bugs/bug-882-an-evacuated-canary.md) |
| Restarts are no progress to a rollout. | [883](bugs/bug-883-restarts-are-no-progress.md) |
| A backup from during a return reopens a rack. | [884](bugs/bug-884-a-restored-return.md) |
| A reboot during a drain or a return; a release during a restart. | [885](bugs/bug-885-orders-during-a-reboot.md) |
| A plain drain takes over copies of `--ignore-spread`. | [886](bugs/bug-886-copies-that-break-a-spread.md) |
| Three aborts for other reasons restart a VM. | [887](bugs/bug-887-a-restart-for-a-passing-fault.md) |
| Admission ignores memory cgroups. | [888](bugs/bug-888-a-cgroups-limit.md) |
| A restart's copy ignores `--bandwidth`, and a third host. | [889](bugs/bug-889-a-restarts-copy.md), whose cap is still open |
| Last week's `--id` exits 0. | [890](bugs/bug-890-last-weeks-id.md) |

## Ruled out, by reading

| Lead | Why |
| --- | --- |
| `AddsTerms` refuses a rollout's repeated order. | `followDrain` repeats an order only while no job has its id, and a refused job gives its id up. The answer to a repeated preparation is ignored. |
| A rollout without `--run` says "safe" after a return is ordered. | `awaitClaim` now takes that back. |
| A rollout takes over an operator's preparation. | So does any drain of that place. A preparation closes nothing, and `findObstacle` keeps a rollout off a schedule. |
| `uncordon HOST` lifts its rack's cordon there. | `Host.Uncordon` means to: the operator has named that host. |
| A schedule's risk rests on old profiles. | The risk is a forecast. The window's own admission does not use them (`IsWatched`). |
| A late `undrain` reopens a safe rack. | Package `once` covers every call that changes something. |
| A late terminal runs a command twice. | That is [bug 850](bugs/bug-850-a-command-runs-twice.md). |
| `cancel` of a rollout exits 2 just after a wipe. | The store then has no such rollout. One that is put back belongs to no incarnation, and starts no command until an operator resumes it. |
| `RemoveHost` misses an incoming disk. An owed boot outlasts `vm stop`. | See [the leads of domains and tools](leads-of-domains-and-tools.md). |

## True by reading, and not changed

None was reproduced, and none would lose a VM.

- A standby that missed both the return and the end of a lost cordon brings the cordon back when it leads. It cannot tell that from a cordon that no leader put back, and a closed host is the safe mistake.
- After the store restarts, a boot with a local disk asks agents under the lock on the fleet's room. A frozen agent can so delay other orders by 30 s.
- `MustCopy` takes an agent's error for "no local disk". The destination then refuses the boot, and the restart tries elsewhere.
- A QEMU guest's restart learns only after the shutdown that its destination's drive is full. It then tries other hosts.
- The census of disks keeps the document of a removed host, which is what shows that the host may have a newer disk.

The tests of bugs 880 to 890, 972 to 974, 978 and 979 each ran at least 20 times under load, but for the lab test of bug 889, which passed once.

## Older entries

| Entry | State |
| --- | --- |
| The rests of [110](bugs/bug-110-a-restored-rack.md) and [111](bugs/bug-111-safe-while-it-launches.md) | Fixed. |
| The rest of [120](bugs/bug-120-a-released-domain-comes-back.md) | It no longer held, as a new test shows. |
| The rest of [112](bugs/bug-112-a-deleted-server-comes-back.md) | Open, with a marked test. |
| The rest of 136: `authority check` overlooks a forgotten host. | The host is then in no store, on no controller's disk and in no answering host's list. Nothing is left to learn of it from. |
| The rest of 218: a damaged VM moves while only its silent source knows. | A source that is cut off cannot be told from one that has lost power, so waiting would block sound VMs for ever. The VM is marked once the source is back. |
| K13: labels are lost with the store and every controller's disk. | Every copy but a backup is then gone. VMs that need the labels are refused, and not misplaced. The hosts' signed lists could carry them, which was not tried. |
| The rest of 390: a possible drain of a nearly full fleet is refused. | Finding such a plan is bin packing, so no search that answers in seconds finds every one. A better search was not tried. |
| K26: an accepted drain is too slow. | `delaysEarlierJob` covers the drain of an empty rack. A measured rate marks a job at risk and refuses none, since it may change. That was not changed. |
| K25: a dry run passes a move that then fails. | A hook's verdict, free memory and the storage's speed can change after any check. Large definitions and the size of ROMs could be checked, which was not tried. |
| The rest of 94: `ferry trial` is refused. | Its story passed in three runs, of three trials each. No fix was tried. |
| The rest of 149, and K28 | Not tried. |
| K29: a refused create exited 1. | 150 more runs under load did not repeat it. It is not explained. |
