# Open finds of the reviews of 8d6a4501, and of its fixes

None of these has a marked test yet. [The known issues](../docs/known-issues.md) list those that have one.
Rank 1 is lost data or a second copy, rank 2 an outage or a wrong answer, and rank 3 any other broken promise.
Each linked entry says how its bug was seen, if it was. The causes are from reading the code.

## In 8d6a4501 too

| Bug | Rank | What happens | Cause |
| --- | --- | --- | --- |
| [the rest of 512](bug-512-a-command-before-the-first-run.md) | 1 | A domain with a local disk loses its memory if its destination's libvirtd stops just after the commit, and its agent, keeper or QEMU dies then too. | Nothing proves that the guest never ran there. |
| [the rest of 869](bug-800-a-restart-boots-a-replaced-image.md) | 1 | A reboot boots a base without its overlay, if an old definition is made during the shutdown. | Only the check before the shutdown looks for that. |
| [the rest of 690](bug-690-a-staged-copy-gets-a-vm-killed.md) | 1 | By reading, a host that runs out of memory can still lose a running VM to a staged copy. | The copy has no guard, or other programs take the guard's ballast. |
| [the rest of 781](bug-781-a-domain-that-runs-the-store.md), or K43 | 2 | A control plane in adopted domains does not come back after a power cut. | An adoption refuses only the leader's domain, and one that libvirt has seen with a member's address. |
| [the rest of 547](bug-547-a-stall-before-the-pause.md) | 2 | A stall of a network disk, or one that begins during a round, stops a domain whose local disk is being copied. | QEMU drains every disk in its main loop. |
| [the rest of 539](bug-539-a-spread-group-boots-together.md) | 2 | By reading, a spread group's next VM can be restarted before the last one's services run. | A boot counts as over 5 s after the guest's first frame. |
| [the rest of 542](bug-542-a-stopped-vm-cannot-start.md) | 3 | A drain gives a stopped VM to a host that cannot start it, if no host can. | The place must be emptied. |
| [the rest of 543](bug-543-exclusions-and-cordons.md) | 3 | A VM arrives on its named destination after a drain of that host has begun, and is then moved again. | By design, the order outranks a later drain's hold. |
| [the rest of 558](bug-558-disks-that-pass-a-dry-run.md) | 3 | A dry run passes a domain's disk of several TiB, whose move then needs a larger `max_silence`. | It does not count the time to read the bitmap. |
| [the rest of 563](bug-563-a-pause-is-understated.md) | 3 | By reading, a domain's pause is not reported if its keeper or libvirtd is frozen as it begins, and is then killed. | Nobody hears QEMU's event. |

## Caused or left by a fix

Nobody has tried to fix these.

| Bug | Rank | What happens | Cause |
| --- | --- | --- | --- |
| [the rest of 762](bug-762-a-neighbours-stalled-share.md) | 2 | By reading, a template leaves a clone whose share has been stalled ever since the clone was defined. | Its header has never been read. |
| [the rest of 805](bug-805-refused-while-an-agent-restarts.md) | 3 | A plan that is made while the source's agent is away neither counts nor checks a guest's disk. A dry run waits 10 s for that agent. | Only the source knows which files it sends. |
| [the rest of 770](bug-770-routes-timed-under-the-race-detector.md) | 3 | A stall of the machine can fail the two tests that time routes. | They use the real clock. |

## Not compared with 8d6a4501

None of these loses a VM or its data.

| Entry | What happens |
| --- | --- |
| [Runs on real hosts](runs-on-real-hosts.md) | A starved destination loses its prepared copies when its agent restarts. |
| [Leads on local disks](leads-on-local-disks.md) | A return is refused after a `blockcommit`. |

## Failures on an overloaded machine

These came while the gate shared its cores with other labs. Their causes are not known.

- In `TestMovesOfADomainLoseNoRequest`, the domain once fell 8 s behind its requests and lost 11,410, [probably at its full queue](bug-920-frames-from-before-the-move.md).
- In `TestAGuestReadsItsBackingFileAndDiscards`, the image once did not shrink in three minutes. 60 more runs did not repeat that. The test now says so if its guest has died.
- The store's `TestNoWriteIsLostWhenEveryDiskFills` once did not settle, and in `TestAViewerJoinsReadsAndIsRefusedChanges` no host once stored a revocation in time.
- Of 56 stories of the audit at 03e355b1, five failed besides bug 56's: `scale-lag`, `rounds-upgrade`, `rounds-guests`, `rollout-minor` and `rollout-losses`. They had unexcused silences of about a second, a route of 1.6 s,
  and moves that ended seconds past their deadlines. `scale-lag` and `rollout-losses` then passed once each with less load, and later code.

## Leads

- Nothing keeps an operator from [revoking a majority of the store's members](bug-968-revoking-the-last-controller.md).
- The alert on dropped frames no longer counts `not_here`, so by reading a wrong route's drops do not page.
- A domain whose source copy dies while its destination is dead is listed as `moving` until `ferry host down`, which no answer names.
- A restart of libvirtd once counted as an edit of a transient domain that has no USB controller, so its evacuation was refused.
- A host whose MTU falls under its running VMs stays `ready`.
- In the simulation, a drain was once accepted without `--now` just after the clocks had leapt towards a schedule, and a rack was once called safe as a host with a VM changed into it. Neither was traced.
- A running domain [once died](bug-870-a-discarded-copy-gets-its-name.md) after its source's libvirtd was killed in a prepared drain.
- [The controller's](leads-of-the-controller.md#true-by-reading-and-not-changed) include some older entries that nobody has tried to fix.
- `rack-slice`'s worst silence was [longer than with 8d6a4501](cost-of-the-fixes.md) in three runs of three.
- The entry on [local disks](leads-on-local-disks.md#neither-shown-nor-ruled-out) has more.
