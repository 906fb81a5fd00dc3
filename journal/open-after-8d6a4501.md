# Bugs that are open after the fixes to 8d6a4501

This is the state at a5fe861a. Many rows have since been fixed, or have become [premises](../docs/promises.md#premises); [the known issues](../docs/known-issues.md) list those that remain.
A label with a K is from an independent review of Ferry's stated limits. "The rest" of a bug is what its fix has left. Unless a linked entry says otherwise, the causes are from reading the code.

## Lost data, a lost VM or a second copy

| Bug | What happens | Cause, and what was tried |
| --- | --- | --- |
| [K14, and the rest of 512](bugs/bug-512-a-command-before-the-first-run.md) | A VM with a local disk loses its memory, and must boot again. | Nothing proves that the guest never ran there. [One fix](older-limits-of-disks.md) is left to try. |
| [The rest of 690](bugs/bug-690-a-staged-copy-gets-a-vm-killed.md) | The kernel could kill a running VM in place of an incoming copy. | By reading. The copy has no guard, or other programs take the guard's ballast. |
| [K6, and the rests of 762 and 961](bugs/bug-762-a-neighbours-stalled-share.md) | A linked clone loses its base image. | By reading. Ferry has never read the clone's header. |
| [The rest of 995](bugs/bug-995-a-base-taken-for-a-cd.md) | An evacuated domain could boot on another base image. | By reading. A save identifies the file at the path, and not the one that QEMU has open. |
| [The rests of 507, 630 and 730](bugs/bug-507-edits-during-a-stopped-move.md) | A domain loses a change of its autostart flag or definition. | By reading. libvirt has no conditional edit, and no way to bar a change of the flag. |
| [K7, K8 and K9](older-limits-of-disks.md) | A VM loses writes, or boots an old disk, and Ferry does not notice. | Locks bind only those who take them, an overwrite looks like an offline edit, and no client sees `async`. |
| [K3, and the rest of 902](bugs/bug-640-a-false-fence.md) | Two copies of a VM run. | A host that answers nobody looks the same with and without power. |
| [K4](bugs/bug-71-a-command-after-libvirtd-restarts.md) | Two copies of a domain run. | Not tried. libvirt starts a domain without asking Ferry. |
| [The rest of 14](bugs/bug-14-keeper-kills-vm.md) | A guest dies with its keeper process. | A running keeper cannot be changed. |
| [An old hook](bugs/bug-321-an-unseen-snapshot.md) | An evacuated domain could boot an older image after the upgrade. | By reading. The old hook deletes no log of images, and answers Ferry's probe as the new one does. |
| [The rests of 19, 490 and 800](bugs/bug-19-a-domains-disks.md) | A domain could run on another image than its own. | By reading. libvirt opens images by path. |
| [The rest of 814](bugs/bug-814-a-guest-goes-back-after-it-has-run.md) | A domain could go back to its old host's memory after it has run on the new one. | By reading. libvirt goes on if it cannot save its job's phase. |
| [K12, K13, and the rests of 16 and 156](bugs/bug-16-wiped-stopped-vms.md) | Ferry forgets stopped VMs, networks, labels or recent changes, or brings back a deleted VM. | No copy is left. The hosts' signed lists could carry the labels, which was not tried. |
| [The rests of 4, 34 and 269](bugs/bug-04-forgotten-vms.md) | A second copy of a VM runs, or an old local disk boots. | Every machine that answers has the same bytes as after a first installation or a plain restart. |
| [The rest of 6](bugs/bug-06-second-machine.md) | Two machines pass for one host. | Narrowed by [bug 2132](bugs/bug-2132-a-forgotten-clone.md). |

## Wrong answers and wrong actions

| Bug | What happens | Cause, and what was tried |
| --- | --- | --- |
| [The rest of 164](bugs/bug-164-a-setting-hides-domains.md) | A host is called safe to power off while it runs a guest. | Not tried. The agent counts the monitors of libvirt's QEMUs in its own namespaces. |
| [The rest of 801](bugs/bug-801-a-reboot-leaves-a-domain-off.md) | `ferry vm reboot` leaves a domain off. | By reading. The check before the shutdown covers files and room. |
| [The rest of 539](bugs/bug-539-a-spread-group-boots-together.md) | A drain restarts a VM before another of its spread group is serving again. | By reading. Only the tenant could say when its services are ready. |
| [The rests of 108 and 270](bugs/bug-108-a-destroy-in-the-pause.md) | `virsh suspend` or `virsh destroy` succeeds, and the guest runs on at its new host. | libvirt leaves no trace of that suspend, and calls no hook that could refuse either command. |
| [K26, K27, and the rest of 922](bugs/bug-922-profiles-of-a-crowded-host.md) | An estimate is wrong by a factor of two to four, or an accepted drain misses its deadline. | Admission goes by configured rates, and counts no cores. Not tried. |
| [K25, and the rests of 558 and 805](bugs/bug-558-disks-that-pass-a-dry-run.md) | A dry run passes a move that then fails or waits. | The dry run counts no time for a disk's bitmap, and only the source knows which files it sends. Large definitions and ROMs could be checked, which was not tried. |
| [The rest of 542](bugs/bug-542-a-stopped-vm-cannot-start.md) | A drain gives a stopped VM to a host that cannot start it. | The place must be emptied. |
| [The rest of 1081](bugs/bug-1081-aborted-for-a-dead-vm.md) | A job lists a dead VM as `aborted`. | An independent review showed it. Only `ferry move` says `unknown`, and only while the source is silent. |
| [The rests of 276, 380, 423 and 816](bugs/bug-276-short-flaps.md) | VMs move to a faulty host. | Not tried. The leader sees only its own polls and failed moves. |
| [The rest of 390](making-room.md) | A drain is refused although a plan exists. | The search is bounded. A better one was not tried. |
| [The rest of 94](bugs/bug-94-a-refusal-that-does-not-add-up.md) | `ferry trial` is refused for no good reason. | Nine later trials passed. No fix was tried. |
| [K30, and the rest of 563](bugs/bug-563-a-pause-is-understated.md) | A move's report leaves out a pause, or understates how long packets waited. | By reading, nobody hears QEMU's event. K30 was not tried. |
| [The rest of 218](bugs/bug-218-a-damaged-vm-moves-on.md) | A VM with damaged memory is not marked, and can move again. | A source that is cut off cannot be told from one without power. |
| [The rests of K22 and 564](bugs/bug-564-a-shutdown-on-a-full-disk.md) | A guest that shut down is listed as `lost`. | The keeper's note is missing. |
| [K28, and the rests of 136 and 149](bugs/bug-149-a-vm-on-a-removed-host.md) | A running VM is `unknown`, a VM comes back on a removed host, or `ferry authority check` overlooks a host. | Not tried. For 136, nothing is left to learn of the host from. |
| [K68](third-parties.md) | FRR goes back to a moved VM's old route. | FRR remembers no sequences. Not tried. |

## Outages, and work that does not finish

| Bug | What happens | Cause, and what was tried |
| --- | --- | --- |
| [K45, and the rest of 11](bugs/bug-11-destination-cannot-run.md) | A VM stays paused until you act. | Resuming the old copy could run the VM twice. |
| [K51 and K52](lost-writes.md) | A guest waits in `disk-error`, or its QEMU aborts. | Not tried. |
| [The rests of 148 and 97](bugs/bug-148-a-guest-that-ends-in-mid-copy.md) | A domain's reboot takes 30 s longer, or libvirtd crashes. | libvirt waits 30 s for a stop that has already come, and then kills QEMU. No further fix was tried. |
| [51 and 162](bugs/bug-51-silent-guest.md) | An emulated guest stopped answering for good, once, and an incoming copy never started, once. | Neither has been seen again. |
| [The rest of 853, or K44](bugs/bug-853-a-restart-holds-up-local-disks.md) | Stopped VMs with local disks neither boot nor move. | The restart cannot be told from a restore of every drive. |
| [996](bugs/bug-996-a-retired-controllers-name.md) | Stopped VMs with local disks wait for an unrelated host. | The list of controllers only grows. Not tried. |
| [488, and the rest of 489](bugs/bug-489-a-disk-whose-source-is-lost.md) | A running VM with local disks cannot move again. | The rule for labels never relies on the ledger. |
| [A lead on local disks](leads-on-local-disks.md) | A domain with a local disk cannot return to its old host. | The old host cannot tell that base from a template. |
| [The rest of 993](bugs/bug-993-an-image-without-a-disk.md) | A domain with shared disks cannot move. | The destination remembers only the files that came with a disk. |
| [A cost of 321](bugs/bug-321-an-unseen-snapshot.md) | `ferry host evacuate` refuses a domain. | Its log of images has no place that other hosts see. |
| [The rest of 1004](bugs/bug-1004-a-touched-cd-stops-an-evacuation.md) | No flag evacuates a domain. | The saved definition names the earlier file. |
| [K47, K48 and K49](leads-on-promises-of-time.md) | Moves abort, stay in doubt or lose their prepared copies, and VMs slow beyond their `max_slowdown`. | Not played again. Bugs 791 and 922 were two causes. K49, throttled domains that did not finish under faults, is not explained. |
| [The rest of 1000](bugs/bug-1000-a-forced-stop-and-a-stalled-share.md) | `ferry vm stop --force` exits 3, although the domain stops. Its next start does not notice a replaced disk. | An independent review saw it twice. libvirt's destroy times out, and the saved outline identifies no file. Not tried. |
| [K46, and the rest of 176](store-recovery.md) | The store stops, or VMs neither move nor boot. | A restart and a rollback look alike to all who answer. |
| [The rests of 968 and 1023](bugs/bug-1023-revoking-the-stores-majority.md) | No command works. | Each controller counts by itself. |
| [The rest of 219](bugs/bug-219-a-guest-without-keeper-or-agent.md) | A guest stays paused or throttled, or its disk stalls. | Nothing is left to start another keeper. |
| [K53](libvirt.md) | Queries of libvirt's statistics hang. | Its QEMU's process is stopped. |
| [K56](qemu.md) | An emulated guest crashes or hangs as it boots. | It happens without Ferry too. |

## Long silences, lost packets and late routes

| Bug | What happens | Cause, and what was tried |
| --- | --- | --- |
| [K58 and K59](domain-speed.md) | An emulated guest or domain is silent for 50 to 250 ms. | Not tried. The emulator translates the guest's code again, and libvirt's steps are in the pause. |
| [K60](disks-between-moves.md) | A guest is silent for 86 ms, or for as long as its storage stalls. | QEMU stops the guest to switch its disk's path. Not tried. |
| [K65](libvirt.md) | A domain loses the packets of its pause. | Ferry does not forward on that bridge. |
| [K64, K66, and the rests of 67, 68, 260 and 920](bugs/bug-920-frames-from-before-the-move.md) | A VM answers late or loses requests during its move. | Its queue fills, by inference. Bug 68's own case needs more cores than we had. |
| [K57, K61, K62, K63, and the rest of 226](leads-on-promises-of-time.md) | Routes take 0.5 to 5 s, and VMs are silent for 51 ms to 1.5 s. | K61 did not come again in one run. The others need a quiet machine, and were not played. |
| [K71](local-disks.md) | A recovered VM is unreachable until the controller repairs its route. | A source cannot know how many restores its destination saw. |

## Security

| Bug | What happens | Cause, and what was tried |
| --- | --- | --- |
| [The rest of 22](bugs/bug-22-definitions-from-sources.md) | One host makes another's libvirt or QEMU open a file. | The last release's guide mounts without `nosymfollow`, so the doctor does not fail. |
| [396](bugs/bug-396-two-lookups-that-are-both-wrong.md) | A frame could reach another tenant. | Closing it changes tables that a new agent takes over from a running one. |
| [K31 to K34, K37 to K39, and the rests of 33 and 78](adversary.md) | An intruder reads or takes VMs, reads tenants' packets, or blocks drains. | Not tried. |

## Unexplained failures

These came while the gate shared its cores with other labs.

- `TestANewGuestPassesOverAHostWhoseQEMUCannotRunIt` found no second host once, on an overloaded machine, and passed alone. The leader kept no reason for that, and now logs one.
- In `TestMovesOfADomainLoseNoRequest`, the domain once fell 8 s behind its requests and lost 11,410, [probably at its full queue](bugs/bug-920-frames-from-before-the-move.md).
- In `TestAGuestReadsItsBackingFileAndDiscards`, the image once did not shrink in three minutes. 60 more runs did not repeat that. The test now says so if its guest has died.
- The store's `TestNoWriteIsLostWhenEveryDiskFills` once did not settle, and in `TestAViewerJoinsReadsAndIsRefusedChanges` no host once stored a revocation in time.
- `TestAnEvacuationVouchesForNoOtherHost` once failed on two crowded cores, probably because the controller lost its lead twice.
- Of 56 stories of the audit at 03e355b1, five failed besides bug 56's: `scale-lag`, `rounds-upgrade`, `rounds-guests`, `rollout-minor` and `rollout-losses`. They had unexcused silences of about a second, a route of 1.6 s,
  and moves that ended seconds past their deadlines. `scale-lag` and `rollout-losses` then passed once each with less load, and later code.

These are older.

- K16: the audit's story `rollout-losses` [failed once](two-unexplained-failures.md), and its output was not kept.
- K41 and K42: [four tests](refused-work.md) failed in one run of the gate.
- K29: a create that should have been refused [once exited 1](leads-of-the-controller.md#older-entries).
- In [the audit](audit-of-0.2.md), an agent once ended after a freeze of 44 s, and a preparation onto an agent of 85a756e2 once stalled for 82 s.

## Leads

- A host whose MTU falls under its running VMs stays `ready`.
- The last independent check of the promises played four loads at a0d5804b, with stand-ins. No write was undone, and no VM ran twice. In one load, after a restore and a rewind of the store, a lost rollout kept its rack closed
  83 s after its command had ended; the review suspects `strangeClaim`. Another, with no faults, had silences of 63 and 72 ms on a crowded machine.
- A first preparation of two racks with `--ignore-spread` took 11 s in two labs, and its repeats took 1 s.
- The simulation's seed 5000002821 fails, and is not traced: a drain ends partial, although one more move would have made room.
- By reading, `--fenced` covers a host that dies and is declared down [after the check](bugs/bug-1040-silent-during-the-probes.md).
- By reading, a rollout's terminal that is cut off for 30 s permits `undrain` while its command still runs.
- A controller that is restored from a whole disk's image, or from a copy made before the upgrade, [can trust its old revocations](bugs/bug-1062-a-copied-controller.md).
- A page that an operator saves shows a rollout's command.
- A wrong route's drops [do not page](bugs/bug-1024-a-wrong-route-does-not-page.md) on a host with a stopped VM, and traffic to a disconnected external VM may page.
- A job that needs room from a paused job is refused as taking "1000h", without that job's name.
- A memory guard that SIGQUIT ends is not replaced.
- A drain's worst silence was [mostly longer than with 8d6a4501](cost-of-the-fixes.md).
- The entries on [the controller](leads-of-the-controller.md#true-by-reading-and-not-changed), [local disks](leads-on-local-disks.md#neither-shown-nor-ruled-out) and [a first trial](first-trial.md#what-went-wrong) have more.
