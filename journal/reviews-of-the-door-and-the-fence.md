# Reviews of the door, the rule for boots and the fence

Four independent reviews, by models that had not written the code, tried domains' boots, domains' moves and the controller's orders, and read the changed tests.
[Bugs 1380 to 1382](bugs/bug-1380-gaps-in-the-rule-for-boots.md), [1383 to 1387](bugs/bug-1383-ports-and-filters.md) and [three of the fence](fencing.md) were fixed. These were open at d2d5aaee. [Bugs 1400 to 1407](bugs/bug-1400-starts-and-boots.md) are those of the door and of boots.

| What happens | Shown | Cause, and the likely fix |
| --- | --- | --- |
| An old XML boots a network disk on its old server. | 1 of 1 | `layerOf` names the image without its hosts. Record them. |
| `virsh create` runs a second copy while the owner's agent is down. | 3 of 3 | `runnerOf` trusts `Stopped`. Refuse while the owner is silent, and allow a `lost` domain. |
| A transient domain gets a detached disk back. | 3 of 3 | `fallBackOnStored` reads intents only for a dead host. |
| Ferry thaws a freeze that came on the new host. | 3 of 6 | `thawOnArrival` cannot tell whose it is. The door could count freezes. |
| A swap of disks is refused after any commit. | 2 of 2 | Bug 1381's fix, in `mayBeOlderState`. Keep former images' names across switches. |
| A restart boots on its source if that agent is away for 2 s. | 2 of 2 | By reading, `carryDisksTo` takes an error of `SizeToCopy` for nothing to copy. |
| One hung BMC holds up every reopening. | 1 of 1 | `term.reopenings` is one semaphore. Lock by host. |
| The door refuses edits after a reboot, or of a diskless domain. | 3 of 3 | The note `.stays` is in `/run`, and `VoidLog` needs a log. |
| An Open vSwitch bridge with no tunnel yet is refused. | 2 of 2 | `lacksUplinkOf`. |

The scripts of earlier bugs showed two more things.

- A rollout whose terminal got SIGTERM just as its rack became `running` did not go on within a minute, in 3 runs of 8. With a5fe861a it went on in 6 of 6. It is not traced.
- One of bug 509's scripts puts a domain back on an image that it had left before a move. Bug 1380's fix refuses that, so the script cannot set its case up.

## What held

All of this was before the last fixes.

- About 600 confirmed edits and 29 snapshots, among moves, killed agents and doors, and five power cuts: none was lost.
- Ceph RBD with ten kills around the handover: no stall was over 0.14 s, and no client was blocklisted.
- 130 s of kills, cuts and restarts under 817 commands and 425,000 requests kept every promise that the checker knows.
- Agents, hooks and controllers of a5fe861a were upgraded under running guests, and in mid-rollout. One request waited 63 ms, on a busy machine.

## Tests that are still wrong or weak

- `TestADomainOutlastsTheTroublesOfItsDisksCopy`, outside the gate, has failed since e6a2a826. It removes the bitmap `ferry-writes`, but the names now have suffixes, and a qcow2 disk's are on its format node.
- `TestADiskOfTheNextBootStaysWithAnybodyElseWhoUsesIt` accepts any failed drain.
- The histories' dice depend on outcomes, so a seed does not fix a history.
- `buf.yaml` lets any call or message of `agent.proto` be deleted, where only three calls and two messages were meant.

All but the dice have since been mended.
