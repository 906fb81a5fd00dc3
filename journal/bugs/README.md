# Bugs

Independent reviews of commit 4cce483 found bugs 1 to 68, and later reviews found the rest. Each review was by a model that had not written the code.
Each entry says how the bug showed, what caused it, how it was fixed, what that cost, and which test shows it.
[The known issues](../../docs/known-issues.md) list those that are still open.

| Entry | State |
| --- | --- |
| [Bug 1: one empty or old store disk of three loses confirmed writes](bug-01-one-lost-disk.md) | Fixed. |
| [Bug 2: a source deletes its copy although the other has never run](bug-02-source-deleted-too-soon.md) | Fixed. |
| [Bug 3: a move crashes its source's QEMU](bug-03-half-done-handshake.md) | Fixed. |
| [Bug 4: after a wipe, `vm create` boots a second copy](bug-04-forgotten-vms.md) | Fixed. |
| [Bug 5: an agent that misses its keepers vouches for their absence](bug-05-keepers-missed.md) | Fixed. |
| [Bug 6: a second machine with a host's certificate takes its place](bug-06-second-machine.md) | Fixed. |
| [Bug 7: `recover --resume` overwrites flushed writes, and starts a second writer](bug-07-resume-on-a-used-disk.md) | Fixed. |
| [Bug 8: a failed `start --new-disk` forgets the VM's disk](bug-08-failed-new-disk.md) | Fixed. |
| [Bug 9: a second VM can write a stopped VM's image](bug-09-one-vm-for-an-image.md) | Fixed. |
| [Bug 10: `vm reboot` leaves VMs shut down, and says that nothing changed](bug-10-false-refusals.md) | Fixed. |
| [Bug 11: a source lets go for a copy that cannot run](bug-11-destination-cannot-run.md) | Fixed. |
| [Bug 12: a restore rolls back running VMs' settings](bug-12-restored-settings.md) | Fixed. |
| [Bug 13: a late duplicate of a write undoes a later one](bug-13-late-duplicate.md) | Fixed. |
| [Bug 14: a keeper's death kills its VM](bug-14-keeper-kills-vm.md) | Fixed. |
| [Bug 15: a move commits a write that tracking has missed](bug-15-missed-write-committed.md) | Fixed in part. |
| [Bug 16: a wipe loses stopped VMs](bug-16-wiped-stopped-vms.md) | Fixed. |
| [Bug 17: `recover --resume` runs a domain beside one that libvirt has booted](bug-17-autostart-before-settling.md) | Fixed. |
| [Bug 18: a `virsh` command in mid-copy runs on the sealed source](bug-18-commands-in-a-move.md) | Fixed. |
| [Bug 19: a domain is committed onto another backing file or a replaced image](bug-19-a-domains-disks.md) | Fixed. |
| [Bug 20: an emulated domain is committed with other memory](bug-20-emulated-domains.md) | Fixed. |
| [Bug 21: a host that lost power in a move boots a second copy of a domain](bug-21-leftover-definitions.md) | Fixed. |
| [Bug 22: a source gets root on its destination](bug-22-definitions-from-sources.md) | Fixed in part. |
| [Bug 23: a move deletes checkpoints, gives a disk to root, or overwrites the destination's definition](bug-23-what-a-move-destroyed.md) | Fixed. |
| [Bug 24: any local user can reach an arriving QEMU](bug-24-arriving-qemu.md) | Fixed. |
| [Bug 25: a tenant's domain hears its old bridge](bug-25-old-bridge.md) | Fixed. |
| [Bug 26: a domain's state is wrong, and a suspend in mid-copy is undone](bug-26-states-of-domains.md) | Fixed. |
| [Bug 27: a deaf domain holds much memory, and a domain's pause can be long or lose frames](bug-27-queues-and-pauses-of-domains.md) | Fixed in part. |
| [Bug 28: a token outlasts a revocation and a rotation](bug-28-lasting-tokens.md) | Fixed. |
| [Bug 29: a tenant's image reads another tenant's disk as its backing file](bug-29-backing-files.md) | Fixed. |
| [Bug 30: any process on any host can send into any tenant, and overhear it](bug-30-forged-vxlan.md) | Fixed. |
| [Bug 31: a VM is handed to a revoked host](bug-31-move-to-revoked-host.md) | Fixed. |
| [Bug 32: revocations are forgotten with the store](bug-32-forgotten-revocations.md) | Fixed. |
| [Bug 33: a host can choose a VM's policy](bug-33-a-hosts-policy.md) | Fixed. |
| [Bug 34: a former host can have an unproven record moved](bug-34-unproven-moves.md) | Fixed. |
| [Bug 35: a viewer or a host can exhaust the control plane](bug-35-exhausting-the-control-plane.md) | Fixed. |
| [Bug 36: a removed host stays admitted wherever an agent was down](bug-36-removed-host.md) | Fixed. |
| [Bug 37: QEMU can grow its image without bound, and three smaller gaps](bug-37-unwatched-limits.md) | Fixed. |
| [Bug 38: `safe` is said of a rack that runs VMs, and holds and exclusions miss a host that joins it](bug-38-a-rack-is-its-present-hosts.md) | Fixed. |
| [Bug 39: a move is called `aborted`, or cancelled, and then happens](bug-39-aborted-and-then-moved.md) | Fixed. |
| [Bug 40: `committed` is said of a VM that runs nowhere, and `aborted` of one that died](bug-40-an-outcome-is-the-moves-own.md) | Fixed. |
| [Bug 41: after a wipe or a restore, a VM is running and deaf](bug-41-stale-routes.md) | Fixed. |
| [Bug 42: `ferry drain` exits 0 although the rack is not safe to power off](bug-42-exit-code-of-a-drain.md) | Fixed. |
| [Bug 43: a host's new address leaves its VMs deaf](bug-43-new-address.md) | Fixed. |
| [Bug 44: a dead port hides its VM's route](bug-44-dead-port.md) | Fixed. |
| [Bug 45: `running` is the answer when Ferry does not know](bug-45-running-unknown.md) | Fixed. |
| [Bug 46: moves break `spread`](bug-46-moves-break-spread.md) | Fixed. |
| [Bug 47: a corrected clock shifts a window](bug-47-a-corrected-clock-shifts-a-window.md) | Open. |
| [Bug 48: a schedule looks healthy, and is sure to end `partial`](bug-48-a-schedule-that-cannot-succeed.md) | Fixed. |
| [Bug 49: an interrupted create lets the next VM have the same address](bug-49-interrupted-create.md) | Fixed. |
| [Bug 50: events are missing or skipped, and other small wrong answers](bug-50-gaps-in-the-record.md) | Fixed. |
| [Bug 51: a guest stops answering for good](bug-51-silent-guest.md) | Two faults that fit it are fixed. Its cause is not proved. |
| [Bug 52: a guest's disk stops for good after storage that was full and slow](bug-52-repeated-cont.md) | Fixed. |
| [Bug 53: a VM stays paused when it could run](bug-53-paused-for-slow-work.md) | Fixed. |
| [Bug 54: a VM is moved to a host that has no routes](bug-54-host-without-routes.md) | Fixed. |
| [Bug 55: one member with a bad disk keeps two sound ones from serving](bug-55-one-bad-disk.md) | Fixed. |
| [Bug 56: routes take seconds, because turns outrun the reflectors](bug-56-late-routes.md) | Fixed in part. |
| [Bug 57: an older sequence wins](bug-57-older-sequence.md) | Fixed. |
| [Bug 58: silence before the pause is charged to no budget](bug-58-silence-before-the-pause.md) | Fixed. |
| [Bug 59: the throttle exceeds `max_slowdown`](bug-59-throttle-past-policy.md) | Fixed. |
| [Bug 60: one guest that no host can run keeps its rack's drain from beginning](bug-60-a-guest-that-no-host-can-run.md) | Fixed. |
| [Bug 61: one oversized command stops every later command](bug-61-an-oversized-command.md) | Fixed. |
| [Bug 62: a stuck keeper holds a move until its deadline, and `ferry cancel` hangs](bug-62-waits-without-limit.md) | Fixed. |
| [Bug 63: tombstones are never removed](bug-63-tombstones.md) | Fixed. |
| [Bug 64: five limits at which something stops working](bug-64-limits-that-break.md) | Fixed. |
| [Bug 65: earlier fixes can be taken out unnoticed](bug-65-unguarded-fixes.md) | Fixed. |
| [Bug 66: no lab test holds the 500 ms, `max_silence` or a deadline](bug-66-checks-that-cannot-fail.md) | Fixed. |
| [Bug 67: five rounds of the last soak failed](bug-67-failed-soak-rounds.md) | Fixed. |
| [Bug 68: a busy VM falls behind during its move](bug-68-busy-vm-falls-behind.md) | Fixed. |
| [Bug 69: root on a host can send frames into any tenant](bug-69-blind-injection.md) | Open. |
| [Bug 70: a controller or a reflector that has lost the store says that it is healthy](bug-70-healthy-without-a-store.md) | Fixed. |
| [Bug 71: after libvirtd restarts in a pause, a command can kill the guest](bug-71-a-command-after-libvirtd-restarts.md) | Fixed. |
| [Bug 72: the old key gets the new one during a rotation](bug-72-old-key-in-a-rotation.md) | Fixed. |
| [Bug 73: a move is called `aborted` although its VM is in doubt](bug-73-aborted-but-in-doubt.md) | Fixed. |
| [Bug 74: a VM whose paused copy has died is still shown as in doubt](bug-74-in-doubt-with-no-copy.md) | Fixed. |
| [Bug 75: after the store has restarted, `ferry recover` needs `--fenced` although the destination has rebooted](bug-75-recover-after-a-restart.md) | Fixed. |
| [Bug 76: a new list of members that keeps no sound disk begins an empty store](bug-76-a-list-with-no-sound-disk.md) | Fixed. |
| [Bug 77: `virsh resume` on a move's destination runs a second copy](bug-77-a-resumed-destination.md) | Fixed. |
| [Bug 78: a source that is cut off hands its VM to a revoked host](bug-78-unheard-revocation.md) | Fixed. |
| [Bug 79: a finished disk request waits for a stuck one](bug-79-an-answer-that-waits.md) | Fixed. |
| [Bug 80: after a wipe, a sequence is given to two hosts](bug-80-a-sequence-given-twice.md) | Fixed. |
| [Bug 81: a domain is sent again and again to a host that refuses it](bug-81-a-refused-domain.md) | Fixed. |
| [Bug 82: `ferry vm start` exits 0 for a VM that is held in a pause](bug-82-start-in-a-pause.md) | Fixed. |
| [Bug 83: a move waits until its deadline for a kernel on stalled storage](bug-83-stalled-boot-files.md) | Fixed. |
| [Bug 84: a late order keeps its turn, and moves its deadline](bug-84-late-orders.md) | Fixed. |
| [Bug 85: a job's summary gives a VM's `max_slowdown` as 0](bug-85-a-policy-shown-as-zero.md) | Fixed. |
| [Bug 86: a command that got no answer does not say that it may have acted](bug-86-an-unanswered-command.md) | Fixed. |
| [Bug 87: a dead move of a domain holds up its whole spread group](bug-87-a-dead-move-holds-up-its-group.md) | Fixed. |
| [Bug 88: a member of the store crashes as it leaves its cluster](bug-88-a-member-that-leaves.md) | Fixed. |
| [Bug 89: Raft obeys a revoked key that answers at a true member's address](bug-89-raft-dials-a-revoked-key.md) | Fixed. |
| [Bug 90: `ferry doctor` passes a host that cannot find written pages](bug-90-tracking-that-was-not-tried.md) | Fixed. |
| [Bug 91: a move with a small share is aborted, and its path blamed](bug-91-a-small-share-taken-for-a-crawl.md) | Fixed. |
| [Bug 92: a backup of more than 2 GiB cannot be restored](bug-92-a-large-backup.md) | Fixed. |
| [Bug 93: a restore is ignored if its machine's clock is behind an earlier restore](bug-93-a-restore-by-a-slow-clock.md) | Fixed. |
| [Bug 94: a refusal's numbers are within the policy](bug-94-a-refusal-that-does-not-add-up.md) | Fixed. |
| [Bug 95: a drain's deadline leaves out the wait for a leader](bug-95-a-drains-wait-for-a-leader.md) | Fixed. |
| [Bug 96: a stopped keeper leaves a throttled VM stalled](bug-96-a-stall-without-an-end.md) | Fixed. |
| [Bug 97: a move that is cancelled as it begins can crash libvirtd](bug-97-a-hang-up-crashes-libvirtd.md) | Fixed. |
| [Bug 98: a VM that is deleted while it boots runs on](bug-98-deleted-while-it-boots.md) | Fixed. |
| [Bug 99: an agent that restarts puts another domain's TAP on a tenant's network](bug-99-a-taps-name-is-reused.md) | Fixed. |
| [Bug 100: a move undoes `virsh autostart --disable`](bug-100-autostart-in-a-move.md) | Fixed. |
| [Bug 101: a backup makes a running host pass for powered off](bug-101-a-restored-down.md) | Fixed. |
| [Bug 102: a restore across a rotation voids the hosts' permits](bug-102-a-restore-across-a-rotation.md) | Fixed. |
| [Bug 103: a host that comes back on the old release gets records that it cannot read](bug-103-an-old-host-comes-back.md) | Fixed. |
| [Bug 104: a store of large records cannot be backed up](bug-104-a-page-of-large-records.md) | Fixed. |
| [Bug 105: two tenants can share a route distinguisher](bug-105-one-distinguisher-for-two-tenants.md) | Fixed. |
| [Bug 106: a server behind another speaker is `unknown` for good](bug-106-third-parties-stay-unknown.md) | Fixed. |
| [Bug 107: a backup overrules what a host without a copy knows](bug-107-a-backup-over-a-hosts-record.md) | Fixed. |
| [Bug 108: a domain that is destroyed in its pause runs on at the destination](bug-108-a-destroy-in-the-pause.md) | Fixed. |
| [Bug 109: a create that is refused late destroys a running VM](bug-109-a-refused-create-destroys-a-vm.md) | Fixed. |
| [Bug 110: a restore puts a host back in its old rack](bug-110-a-restored-rack.md) | Fixed. |
| [Bug 111: a host that is launching a VM is called safe after a change of leader](bug-111-safe-while-it-launches.md) | Fixed. |
| [Bug 112: a restore connects a deleted external VM again](bug-112-a-deleted-server-comes-back.md) | Fixed. |
| [Bug 113: a new VM gets the address of a forgotten server behind another speaker](bug-113-a-forgotten-servers-address.md) | Fixed. |
| [Bug 114: the procedure for changing the store's members leaves the daemons with the old list](bug-114-a-change-of-members-half-done.md) | Fixed. |
| [Bug 115: a VM that a restore brings back writes to a base image](bug-115-a-restored-vm-writes-a-base-image.md) | Fixed. |
| [Bug 116: after a restart of the store, a host's new address leaves its VMs deaf](bug-116-an-old-address-taken-for-a-host.md) | Fixed. |
| [Bug 117: a drain leaves a stopped VM behind without a word](bug-117-a-stopped-vm-left-unnamed.md) | Fixed. |
| [Bug 118: once the store has begun again, a stuck keeper holds up its whole host](bug-118-a-stuck-keeper-holds-up-its-host.md) | Fixed. |
| [Bug 119: a destination that is late is said to be unable to run a domain](bug-119-a-late-destination-is-refused.md) | Fixed. |
| [Bug 120: a restore adopts a released domain again](bug-120-a-released-domain-comes-back.md) | Fixed. |
| [Bug 121: an interface that leaves and returns at once is never connected again](bug-121-an-interface-that-returns-at-once.md) | Fixed. |
| [Bug 122: inputs and outcomes that were not checked](bug-122-unchecked-inputs-and-outcomes.md) | Fixed. |
| [Bug 123: a virtual IP is allowed before the other hosts know of it](bug-123-a-virtual-ip-that-other-hosts-lack.md) | Fixed. |
| [Bug 124: a dry run ignores the MTU](bug-124-a-dry-run-ignores-the-mtu.md) | Fixed. |
| [Bug 125: a host vouches while it launches a VM that the store has forgotten](bug-125-vouching-while-it-launches.md) | Fixed. |
| [Bug 126: a former leader's late request destroys a new VM of the same name](bug-126-a-late-stop.md) | Fixed. |
| [Bug 127: a stray copy passes for a new VM of its name](bug-127-a-stray-passes-for-a-new-vm.md) | Fixed. |
| [Bug 128: a move wakes a sleeping domain, and freezes it until the job's deadline](bug-128-a-sleeping-guest.md) | Fixed in part. |
| [Bug 129: a domain that is off its tenant's network is listed as running](bug-129-an-interface-plugged-in-again.md) | Fixed. |
| [Bug 130: a renamed domain is adopted "on your own network", and is on none](bug-130-a-renamed-domain.md) | Fixed. |
| [Bug 131: `ferry vm adopt` fails because Ferry adopts the same domain](bug-131-two-adoptions-at-once.md) | Fixed. |
| [Bug 132: a host that is asked often never gets its external VMs back](bug-132-asked-and-never-polled.md) | Fixed. |
| [Bug 133: a controller's old record makes a lost VM a stopped one](bug-133-a-registers-old-stop.md) | Fixed. |
| [Bug 134: a restored member overrules writes that were confirmed without it](bug-134-a-restore-overrules-a-waiver.md) | Fixed. |
| [Bug 135: a VM is placed on a host whose MTU is too small](bug-135-a-host-with-a-small-mtu.md) | Fixed. |
| [Bug 136: `ferry authority check` overlooks a silent host that the store has forgotten](bug-136-a-rotation-past-a-forgotten-host.md) | Fixed. |
| [Bug 137: a refusal says that the store has been restored, after a plain restart](bug-137-restored-after-a-restart.md) | Fixed. |
| [Bug 138: settings that are changed while the ledger is not whole do not reach the registers](bug-138-settings-between-two-wipes.md) | Fixed. |
| [Bug 139: `ferry recover --resume` exits 3 after it has resumed the VM](bug-139-a-recovery-called-refused.md) | Fixed. |
| [Bug 140: a guest is shown more of a grown raw image than its copy can serve](bug-140-a-grown-raw-image.md) | Fixed. |
| [Bug 141: two creates boot a lost VM on a host that is safe to power off](bug-141-two-creates-boot-on-a-closed-host.md) | Fixed. |
| [Bug 142: a lost VM is listed as running after a refused command](bug-142-a-lost-vm-listed-as-running.md) | Fixed. |
| [Bug 143: a drain or a stop of a deleted VM takes a running VM's address](bug-143-a-deleted-vms-route.md) | Fixed. |
| [Bug 144: a move turns `virsh reboot` into a power-off](bug-144-a-reboot-lost-in-a-move.md) | Fixed. |
| [Bug 145: the leader's own late request destroys a new VM of the same name](bug-145-an-overtaken-stop.md) | Fixed. |
| [Bug 146: a VM's reboot makes its old rack safe to power off while routes still lead there](bug-146-safe-after-a-reboot.md) | Fixed. |
| [Bug 147: a deleted VM that a restore has brought back boots with another's virtual IP](bug-147-a-restored-vm-and-a-virtual-ip.md) | Fixed. |
| [Bug 148: a guest that reboots or panics in mid-copy is left suspended, or dies](bug-148-a-guest-that-ends-in-mid-copy.md) | Fixed in part. |
| [Bug 149: a VM is started on a host as it is removed](bug-149-a-vm-on-a-removed-host.md) | Fixed. |
| [Bug 150: `ferry vm reboot` shuts down a guest that its host will not boot](bug-150-a-reboot-that-cannot-boot.md) | Fixed. |
| [Bug 151: a domain that starts with an edited interface is listed as stopped while it runs](bug-151-an-edited-domain.md) | Fixed. |
| [Bug 152: `ferry vm adopt` of an adopted domain ignores a policy, and succeeds](bug-152-an-adoption-that-ignores-its-policy.md) | Fixed. |
| [Bug 153: a missed write is not reported if the source is away at the commit](bug-153-missed-write-unreported.md) | Fixed. |
| [Bug 154: a VM is paused while another of its spread group is in doubt](bug-154-spread-beside-a-doubt.md) | Fixed. |
| [Bug 155: rebuilt control machines forget revocations](bug-155-revocations-and-rebuilt-machines.md) | Open. |
| [Bug 156: a backup from before the upgrade rolls back running VMs' settings](bug-156-a-backup-from-before-the-upgrade.md) | Fixed. |
| [Bug 157: a device that a guest gives up in mid-copy comes back](bug-157-a-late-unplug.md) | Fixed. |
| [Bug 158: after two restores, one sequence is given to two hosts](bug-158-sequence-after-two-restores.md) | Fixed. |
| [Bug 159: a move's deadline starts late after a wipe or a restore](bug-159-a-deadline-that-starts-late.md) | Fixed. |
| [Bug 160: a VM comes to a rack that its maintenance has called safe, once a cordon is lifted](bug-160-a-cordon-passes-for-a-seal.md) | Fixed. |
| [Bug 161: after a wipe, a host is called safe before the store has its hold again](bug-161-safe-before-the-hold-is-back.md) | Fixed. |
| [Bug 162: a destination's copy of a guest never finishes starting](bug-162-a-copy-that-never-starts.md) | Fixed. |
| [Bug 164: a mistaken `libvirt` setting makes a host with domains safe to power off](bug-164-a-setting-hides-domains.md) | Fixed. |
| [Bug 168: input is dropped or misread in silence](bug-168-one-strict-reader.md) | Fixed. |
| [Bug 169: a dry run passes domains that cannot start, and one of them holds up the others](bug-169-what-a-domain-takes-from-its-host.md) | Fixed. |
| [Bug 173: a control plane that is short of CPU loses its leader for good](bug-173-a-slow-control-plane.md) | Fixed. |
| [Bug 178: a move with a generous `max_silence` wastes passes, and misses its deadline](bug-178-passes-that-gain-nothing.md) | Fixed. |
| [Bug 179: ten racks stall the controller](bug-179-ten-racks-stall.md) | Fixed. |
| [Bug 180: route 524,289 cannot be installed](bug-180-half-a-million-routes.md) | Fixed. |
| [Bug 188: SIGCONT overwrites QEMU's errno](bug-188-sigcont-overwrites-errno.md) | Fixed. |
| [Bug 191: a dry run passes a domain that no host has checked](bug-191-a-late-host-passes-the-dry-run.md) | Fixed. |
| [Bug 216: a damaged VM is not marked if its new host is away for 5 s](bug-216-an-unmarked-damaged-vm.md) | Fixed. |
| [Bug 217: uncounted frames are reported as none dropped](bug-217-uncounted-frames.md) | Fixed. |
| [Bug 218: a damaged VM moves on before its new host has heard](bug-218-a-damaged-vm-moves-on.md) | Fixed. |
| [Bug 219: a guest with neither keeper nor agent stalls](bug-219-a-guest-without-keeper-or-agent.md) | Fixed. |
| [Bug 226: an idle stand-in is silent while one CPU is held](bug-226-idle-stand-in-waits-for-one-cpu.md) | Fixed. |
| [Bug 227: an aborted move loses the frames in its staged port](bug-227-an-aborted-copy-keeps-frames.md) | Fixed. |
| [Bug 228: a new leader does not finish a deletion](bug-228-a-deletion-is-cut-short.md) | Fixed. |
| [Bug 229: a late request puts the ledger's clock back](bug-229-a-late-request-puts-the-clock-back.md) | Fixed. |
| [Bug 240: a new leader gives a move to another job](bug-240-a-new-leader-gives-a-move-away.md) | Fixed. |
| [Bug 241: a task that takes over a copy forgets its VM's group](bug-241-a-task-forgets-its-group.md) | Fixed. |
| [Bug 255: a power cut brings back removed notes](bug-255-removed-notes-come-back.md) | Fixed. |
| [Bug 256: a rewound host can boot an old local disk](bug-256-a-rewound-host-boots-an-old-disk.md) | Fixed. |
| [Bug 260: a domain without vhost-net loses a frame in its move](bug-260-a-domain-swallows-two-frames.md) | Fixed. |
| [Bug 261: the dry run passes a destination whose network, secret or disk cannot be used](bug-261-a-dry-run-passes-unusable-things.md) | Fixed. |
| [Bug 262: a domain moves to a host that has an old saved image of it](bug-262-an-old-saved-image.md) | Fixed. |
| [Bug 263: a damaged VM passes the dry run](bug-263-a-damaged-vm-passes-the-dry-run.md) | Fixed. |
| [Bug 264: a domain that is restarted as it is offered ends its drain](bug-264-a-refusal-of-a-domain-that-has-ended.md) | Fixed. |
| [Bug 266: a rewound host passes for shared storage](bug-266-a-rewound-host-passes-for-shared-storage.md) | Fixed. |
| [Bug 267: two labels for one domain](bug-267-two-labels-for-one-domain.md) | Fixed. |
| [Bug 268: a preparation waits for an agent that cannot copy a domain ahead](bug-268-a-profile-from-another-host.md) | Fixed. |
| [Bug 269: a host that is restored with the store boots an old local disk](bug-269-a-restored-store-and-drive.md) | Fixed: after the store begins again, a local disk waits until every host has shown its labels or is given up by name. |
| [Bug 270: a suspend just before a domain's pause can be undone](bug-270-a-suspend-just-before-the-pause.md) | Fixed. A migration completes only if its stream says that the guest was running. |
| [Bug 275: a host that was passed over comes back without its agent](bug-275-a-link-returns-without-its-agent.md) | Fixed. |
| [Bug 276: a host that flaps briefly is never on probation](bug-276-short-flaps.md) | Fixed. |
| [Bug 277: one dead host keeps its own rack unsafe](bug-277-a-dead-host-in-the-rack.md) | Fixed: a silent host that is known to be empty is passed over. |
| [Bug 278: a move is called aborted after its VM has died](bug-278-aborted-and-then-lost.md) | Fixed. |
| [Bug 280: a drain of an empty rack takes room that was promised](bug-280-an-empty-rack-takes-promised-room.md) | Fixed. |
| [Bug 321: an evacuated domain boots from under a snapshot that Ferry has not seen](bug-321-an-unseen-snapshot.md) | Fixed. |
| [Bug 330: a failed flush of a local disk can pass for a missed write](bug-330-a-failed-flush-passes-for-a-missed-write.md) | Fixed: the check ends before the VM runs again. |
| [Bug 331: a domain is silent outside its pause](bug-331-a-silence-outside-the-pause.md) | Open. The lab's padding of small domains causes it. |
| [Bug 350: the case `tiny` gave Ferry a Linux guest](bug-350-the-wrong-guest.md) | Fixed. |
| [Bug 360: a copy takes its time by a disk's virtual size](bug-360-holes-cost-time.md) | Fixed. |
| [Bug 361: a copy of a template passes for a shared disk, and can boot when stale](bug-361-a-copied-image-passes-for-shared.md) | Fixed. |
| [Bug 362: a host that has lost its notes is counted as having no local disks](bug-362-a-host-without-notes-has-no-disks.md) | Fixed. |
| [Bug 363: removing a host gives up its local disks without a word](bug-363-a-removed-host-is-given-up.md) | Fixed. |
| [Bug 364: a copy that is replaced on the destination loses flushed writes](bug-364-a-replaced-copy-arrives.md) | Fixed. |
| [Bug 365: a raw disk that is grown under its prepared copy arrives at its old size](bug-365-a-disk-grows-under-its-copy.md) | Fixed. |
| [Bug 372: a domain that dies as its disks arrive stays in doubt](bug-372-a-domain-in-doubt-for-ever.md) | Fixed. |
| [Bug 380: racks that fail together are pardoned](bug-380-racks-that-fail-together.md) | Fixed. |
| [Bug 381: a source that flaps is never emptied](bug-381-a-flapping-source.md) | Fixed. |
| [Bug 391: no large VM crosses a path that flaps](bug-391-a-path-that-flaps.md) | Fixed. |
| [Bug 392: a reflector takes its pace from old downloads](bug-392-a-pace-from-downloads.md) | Fixed. |
| [Bug 395: rebooted hosts wait behind repairs](bug-395-empty-tables-behind-repairs.md) | Fixed. |
| [Bug 396: two lookups that are both wrong](bug-396-two-lookups-that-are-both-wrong.md) | Narrowed. |
| [Bug 397: a drain prefers a host that refuses](bug-397-a-refusing-host-is-preferred.md) | Fixed. |
| [Bug 400: a guest stays paused because QEMU refused one resume](bug-400-one-try-at-the-monitor.md) | Fixed. |
| [Bug 401: a domain's retry does not find its spare](bug-401-a-spare-lost-in-clearing-up.md) | Fixed. |
| [Bug 402: a move waits until its deadline for a profile](bug-402-a-move-waits-for-its-profile.md) | Fixed. |
| [Bug 410: a guest resumes on a copy that another program has written](bug-410-a-waiting-copy-is-written.md) | Fixed. |
| [Bug 411: a local disk's path is misread, and its directory loses its owner](bug-411-a-local-disks-path-and-directory.md) | Fixed. |
| [Bug 412: a move blocks the labels that it waits for](bug-412-a-move-blocks-what-it-waits-for.md) | Fixed. |
| [Bug 422: after a restore, a rollout repeats or skips a command](bug-422-a-rollout-guesses-after-a-restore.md) | Fixed. |
| [Bug 423: a host's probation runs out while it flaps in a maintenance](bug-423-flaps-in-a-maintenance.md) | Fixed. |
| [Bug 440: the comparison with QEMU cut QEMU's network](bug-440-a-collected-network.md) | Fixed. |
| [Bug 441: a reflector's garbage delays routes](bug-441-a-reflectors-garbage.md) | Fixed. |
| [Bug 442: a pause waits while the agent's table of files grows](bug-442-a-growing-table-of-files.md) | Fixed. |
| [Bug 460: a recovered VM stays deaf behind its dead destination's route](bug-460-a-recovery-below-a-dead-route.md) | Fixed. |
| [Bug 480: a rollout cancels a drain that is copying a large disk](bug-480-a-slow-drain-is-given-up.md) | Fixed. |
| [Bug 481: `vm stop` and `vm reboot` refuse a domain](bug-481-no-stop-for-a-domain.md) | Fixed. |
| [Bug 482: a scenario cannot reopen a rack that it has drained host by host](bug-482-a-rack-drained-by-its-hosts.md) | Fixed. |
| [Bug 483: a reinstalled host boots an older image](bug-483-a-reinstalled-host-boots-an-old-image.md) | Fixed. |
| [Bug 484: `--lose-state` waives the log of images](bug-484-lose-state-waives-the-log.md) | Fixed. |
| [Bug 485: an evacuation refuses a domain that has just moved](bug-485-no-evacuation-just-after-a-move.md) | Fixed. |
| [Bug 486: a spoilt log of images is not renewed](bug-486-a-spoilt-log-is-not-renewed.md) | Fixed. |
| [Bug 487: a scenario cannot send traffic to a group of several tenants](bug-487-traffic-to-several-tenants.md) | Fixed. |
| [Bug 489: a VM cannot move on, and is not told why](bug-489-a-disk-whose-source-is-lost.md) | Fixed. |
| [Bug 490: a transient domain's reboot uses an older image](bug-490-a-reboot-skips-the-log.md) | Fixed. |
| [Bug 491: a suspended domain passes the dry run](bug-491-a-suspended-domain-passes-the-dry-run.md) | Fixed. |
| [Bug 492: the judge fails a preparation that makes room](bug-492-the-judge-and-a-preparation-that-makes-room.md) | Fixed. |
| [Bug 493: the judge fails a modelled destination that dies before its commit](bug-493-the-judge-and-a-modelled-destination.md) | Fixed. |
| [Bug 494: the judge expects a VM that has made room to go back](bug-494-the-judge-expects-a-first-home.md) | Fixed. |
| [Bug 501: a disk with an I/O thread loses flushed writes](bug-501-a-cleared-bitmap.md) | Fixed. |
| [Bug 502: Ferry's bitmap aborts a domain's QEMU](bug-502-a-bitmap-that-aborts-qemu.md) | Fixed. |
| [Bug 503: a guest resumes on another base image](bug-503-a-replaced-base.md) | Fixed. |
| [Bug 504: a stopped domain's overlay lands on another base](bug-504-an-overlay-on-another-base.md) | Fixed. |
| [Bug 505: a stopped domain arrives on somebody else's block device](bug-505-somebody-elses-block-device.md) | Fixed. |
| [Bug 506: another domain's disk becomes a clone's base](bug-506-a-writable-disk-as-a-base.md) | Fixed. |
| [Bug 507: a stopped domain's move drops confirmed edits](bug-507-edits-during-a-stopped-move.md) | Fixed. |
| [Bug 508: a power cut after a live move loses the TPM and the UEFI variables](bug-508-firmware-state-is-not-flushed.md) | Fixed. |
| [Bug 509: an old label overrules an adoption](bug-509-an-old-label.md) | Fixed. |
| [Bug 510: Ferry deletes a running guest's only disk](bug-510-a-linked-spare.md) | Fixed. |
| [Bug 511: `virsh blockpull` early in a move kills the guest](bug-511-a-block-job-between-two-jobs.md) | Fixed. |
| [Bug 512: a command on the destination leaves the guest running nowhere](bug-512-a-command-before-the-first-run.md) | Fixed in part. |
| [Bug 513: a confirmed `virsh define` is lost in a move](bug-513-a-definition-lost-in-a-move.md) | Fixed. |
| [Bug 514: a domain boots from an earlier owner's definition](bug-514-an-earlier-owners-definition.md) | Fixed. |
| [Bug 515: a wipe loses domains, and a restore sends them back](bug-515-nobody-keeps-a-domains-record.md) | Fixed. |
| [Bug 516: a boot that is refused leaves its guest running](bug-516-a-failed-boot-runs-on.md) | Fixed. |
| [Bug 517: a keeper's death ends a guest whose storage never failed](bug-517-returned-reads.md) | Fixed. |
| [Bug 518: a command that has ended acts again](bug-518-a-late-request.md) | Fixed. |
| [Bug 519: a repeated deletion takes a group](bug-519-a-name-that-is-a-vm-and-a-group.md) | Fixed. |
| [Bug 520: after a restore, `undrain` reopens a rack under its command](bug-520-undrain-under-a-forgotten-command.md) | Fixed. |
| [Bug 521: a drain exits 0 for a rack that runs VMs](bug-521-a-drain-answers-for-fewer-places.md) | Fixed. |
| [Bug 522: a restart against the policy](bug-522-a-restart-against-the-policy.md) | Fixed. |
| [Bug 523: a record deletes files](bug-523-a-record-deletes-files.md) | Fixed. |
| [Bug 524: the API drops unknown fields](bug-524-the-api-drops-unknown-fields.md) | Fixed. |
| [Bug 525: a rollout reboots one rack of the control plane while another is off](bug-525-two-racks-of-the-control-plane.md) | Fixed. |
| [Bug 526: the status calls a rack safe that its rollout then fills](bug-526-safe-inside-a-rollout.md) | Fixed. |
| [Bug 527: `resume --retry` reopens a rack whose command failed](bug-527-a-retry-reopens-a-failed-rack.md) | Fixed. |
| [Bug 528: a canary that fails during a pause stops nothing](bug-528-a-failure-during-a-pause.md) | Fixed. |
| [Bug 529: a cancelled rollout resumes by itself](bug-529-a-rollout-resumes-by-itself.md) | Fixed. |
| [Bug 530: "every host has rebooted", and one has not](bug-530-a-host-that-did-not-reboot.md) | Fixed. |
| [Bug 531: a rollout leaves every rack closed, and exits 0](bug-531-every-rack-stays-closed.md) | Fixed. |
| [Bug 532: a private disk arrives readable](bug-532-a-private-disk-becomes-readable.md) | Fixed. |
| [Bug 533: a dry run sends console passwords to hosts that the domain never reaches](bug-533-a-dry-run-sends-passwords.md) | Fixed. |
| [Bug 534: a viewer can keep a rollout's claim alive](bug-534-a-viewer-renews-a-claim.md) | Fixed. |
| [Bug 535: a drain moves VMs onto a host whose tunnel is dead](bug-535-a-dead-tunnel.md) | Fixed. |
| [Bug 536: a host with an MTU of 1500 takes VMs that need 1550](bug-536-an-mtu-of-1500.md) | Fixed. |
| [Bug 537: `vm create --interface` takes the host's own uplink](bug-537-the-uplink-becomes-a-port.md) | Fixed. |
| [Bug 538: upgrading an agent drops its guests' UDP and TCP](bug-538-an-upgrade-drops-offloaded-frames.md) | Fixed. |
| [Bug 539: a restarted spread group is down all at once](bug-539-a-spread-group-boots-together.md) | Fixed in part. |
| [Bug 540: `vm reboot` leaves a VM stopped](bug-540-a-reboot-loses-its-room.md) | Fixed. |
| [Bug 541: an evacuation misses VMs, boots stopped ones, or fails for a prepared host](bug-541-the-wrong-vms-are-evacuated.md) | Fixed. |
| [Bug 542: a stopped VM goes to a host where it cannot start](bug-542-a-stopped-vm-cannot-start.md) | Fixed. |
| [Bug 543: VMs go to an excluded rack, or to a cordoned host](bug-543-exclusions-and-cordons.md) | Fixed. |
| [Bug 544: agents ignore `--ignore-spread` and `--spread=false`](bug-544-agents-ignore-waived-spread.md) | Fixed. |
| [Bug 545: returns forget VMs in silence](bug-545-returns-forget-vms.md) | Fixed. |
| [Bug 546: a prepared copy fills the destination's drive](bug-546-a-copy-fills-the-drive.md) | Fixed. |
| [Bug 547: storage that has stalled before any pause silences a guest](bug-547-a-stall-before-the-pause.md) | Fixed for the destination's drive, and in part for a domain's shared disks. |
| [Bug 548: one failure to use a label is final](bug-548-a-label-is-tried-once.md) | Fixed. |
| [Bug 549: a domain that lands on its spare cannot boot](bug-549-a-spare-keeps-libvirts-claim.md) | Fixed. |
| [Bug 550: a move is aborted if its guest leaves a local disk alone](bug-550-an-idle-disk.md) | Fixed. |
| [Bug 551: the copy of a stopped VM's disks ignores orders](bug-551-a-stopped-move-ignores-orders.md) | Fixed. |
| [Bug 552: an orderly restart of libvirtd in the pause keeps the guest paused](bug-552-a-libvirtd-that-hangs-as-it-stops.md) | Fixed. |
| [Bug 553: a boot on another host breaks the move hook's contract](bug-553-a-boot-skips-the-move-hook.md) | Fixed. |
| [Bug 554: the example hook detaches a volume that another domain uses](bug-554-a-shared-volume-is-detached.md) | Fixed. |
| [Bug 555: a large domain's move is aborted as too slow, on an idle link](bug-555-a-local-pass-taken-for-a-slow-link.md) | Fixed. |
| [Bug 556: the lab passes a build whose last pass of a domain sends nothing](bug-556-the-lab-hides-a-lost-last-pass.md) | Fixed. |
| [Bug 557: the gate fails on a fresh machine](bug-557-the-gate-lacks-ovmf.md) | Fixed. |
| [Bug 558: a dry run passes disks that cannot move](bug-558-disks-that-pass-a-dry-run.md) | Narrowed. |
| [Bug 559: pinned vCPUs lose their shape, and a boot overrides the hook's pins](bug-559-pinned-vcpus-lose-their-shape.md) | Fixed. |
| [Bug 560: `--if-stuck restart` gives up a VM that turns hot](bug-560-a-hot-vm-is-not-restarted.md) | Fixed. |
| [Bug 561: guests that invent link-local addresses both hold a virtual IP](bug-561-vrrp-from-an-invented-address.md) | Fixed. |
| [Bug 562: the limit on broadcasts counts deleted VMs](bug-562-deleted-vms-count-against-floods.md) | Fixed. |
| [Bug 563: a called-off pause is reported as no longer than its watchdog](bug-563-a-pause-is-understated.md) | Fixed in part. |
| [Bug 564: a guest that powers off beside a full disk is `lost`](bug-564-a-shutdown-on-a-full-disk.md) | Fixed. |
| [Bug 565: a dead gateway is in no event, and not in the status](bug-565-a-dead-gateway.md) | Fixed. |
| [Bug 566: events leave out labels and requirements](bug-566-events-leave-out-maps.md) | Fixed. |
| [Bug 610: a guest boots or arrives on a soft mount](bug-610-a-soft-mount.md) | Fixed. |
| [Bug 630: a `virsh define` on the destination races with Ferry's](bug-630-an-edit-races-with-the-definition.md) | Fixed. |
| [Bug 631 (K10): a guest that QEMU 10 had copied found its memory corrupt](bug-631-a-guest-that-qemu-copied-was-corrupt.md) | QEMU's own, and only without KVM. |
| [Bug 640: `--fenced` is believed while the host's kernel answers](bug-640-a-false-fence.md) | Fixed. |
| [Bug 641: an evacuated domain lacks a confirmed edit](bug-641-an-unsaved-edit.md) | Fixed. |
| [Bug 650: a canary is reopened before its reboot](bug-650-a-late-reboot.md) | Fixed. |
| [Bug 651: a firewall hides a live host](bug-651-a-firewall-hides-a-live-host.md) | Fixed. |
| [Bug 660: a transient domain boots with an older TPM](bug-660-an-older-tpm.md) | Fixed. |
| [Bug 661: a transient domain boots with older UEFI variables](bug-661-older-variables.md) | Fixed. |
| [Bug 662: a domain that dies as its local disk arrives loses its UEFI variables](bug-662-the-templates-variables.md) | Fixed. |
| [Bug 663: an arrival overwrites a renamed domain's UEFI variables](bug-663-a-renamed-domains-variables.md) | Fixed. |
| [Bug 664: a definition that is left behind can be started](bug-664-a-definition-left-behind.md) | Fixed. |
| [Bug 665: a deleted VM takes another VM's disk away](bug-665-a-deleted-vm-takes-a-disk.md) | Fixed. |
| [Bug 666: the cure for a domain in doubt loses its TPM, or hides its disk](bug-666-the-cure-for-a-domain-in-doubt.md) | Fixed. |
| [Bug 667: a domain is shut down for a restart that its disk cannot follow](bug-667-a-restart-in-vain.md) | Fixed. |
| [Bug 668: `host readdress` cuts off the VMs of a prepared drain](bug-668-a-new-address-in-a-prepared-drain.md) | Fixed. |
| [Bug 669: a wipe or restore forgets a disconnected external VM](bug-669-a-disconnected-vm-is-forgotten.md) | Fixed. |
| [Bug 670: after a restore, new VMs get a subnet that was deleted](bug-670-a-deleted-subnet-returns.md) | Fixed. |
| [Bug 671: `host remove` accepts a host that is still in use](bug-671-a-host-in-use-is-removed.md) | Fixed. |
| [Bug 672: `ferry join --addr` prints steps that leave the host unreachable](bug-672-joins-wrong-steps.md) | Fixed. |
| [Bug 673: a move's event calls a restart of the store a restore](bug-673-a-restart-is-called-a-restore.md) | Fixed. |
| [Bug 674: under load, retries over a path that flaps add nothing](bug-674-retries-that-add-nothing.md) | Fixed. |
| [Bug 675: a viewer reads a rollout's command](bug-675-viewers-read-a-rollouts-command.md) | Fixed. |
| [Bug 680: a host's drain inside a rollout's command holds nothing](bug-680-a-hosts-drain-inside-a-command.md) | Fixed. |
| [Bug 681: after a restore, a rollout reopens a rack that an operator has taken over](bug-681-a-takeover-is-forgotten.md) | Fixed. |
| [Bug 682: `--fenced` is not checked for a VM that has a group's name](bug-682-a-shared-name-skips-the-probe.md) | Fixed. |
| [Bug 683: a restored rollout calls a rack safe while VMs run there](bug-683-a-restored-rollout-says-safe.md) | Fixed. |
| [Bug 684: a drain restarts a VM that can move live by now](bug-684-a-restart-outlives-its-reason.md) | Fixed. |
| [Bug 685: under a leader of the last release, `--run` does not wait for reboots](bug-685-an-old-leader-waits-for-no-reboot.md) | Fixed. |
| [Bug 686: a rollout without a command calls a rack of the control plane safe while another is off](bug-686-a-second-rack-of-the-control-plane.md) | Fixed. |
| [Bug 687: one crash overrules `--no-reboot`](bug-687-one-crash-overrules-no-reboot.md) | Fixed. |
| [Bug 688: a second record deletes the user's files in `installs`](bug-688-any-file-passes-for-installs.md) | Fixed. |
| [Bug 689: a crash during a rack's command passes for its reboot](bug-689-a-crash-passes-for-a-reboot.md) | Fixed. |
| [Bug 690: a staged copy or a spare gets a running VM killed](bug-690-a-staged-copy-gets-a-vm-killed.md) | Fixed in part. |
| [Bug 691: after a restore, `host down` makes a host with forgotten VMs safe](bug-691-a-down-host-hides-forgotten-vms.md) | Fixed. |
| [Bug 692: an earlier rollout keeps the present one from being put back](bug-692-an-earlier-rollout-comes-back.md) | Fixed. |
| [Bug 693: one lab's move refuses another lab's domain of that name](bug-693-labs-share-a-barrier.md) | Fixed. |
| [Bug 694: an evacuation trusts a log that QEMU could not write](bug-694-a-log-that-cannot-be-written.md) | Fixed. |
| [Bug 695: the log of images ties a domain to a share that it has left](bug-695-a-log-on-a-share-that-was-left.md) | Fixed. |
| [Bug 696: a prepared drain moves VMs to a host whose tunnel has since broken](bug-696-a-tunnel-breaks-after-a-preparation.md) | Fixed. |
| [Bug 697: `ferry vm stop` misses a domain that libvirt has just started](bug-697-a-stop-misses-a-domain.md) | Fixed. |
| [Bug 698: a running domain with a local disk in libvirt's own directory cannot move](bug-698-a-disk-in-libvirts-directory.md) | Fixed. |
| [Bug 699: a paused drain gives up long before its deadline](bug-699-a-paused-drain-gives-up.md) | Fixed. |
| [Bug 700: a job ends before a stopped VM's disks have changed hands](bug-700-a-job-ends-before-its-disks-have-moved.md) | Fixed. |
| [Bug 710: two live disks of one epoch](bug-710-two-hosts-are-given-up.md) | Fixed. |
| [Bug 711: a domain with a large qcow2 image never moves](bug-711-a-large-qcow2-image.md) | Fixed. |
| [Bug 730: a snapshot that has waited for an arrival is not in the definition](bug-730-a-snapshot-that-waited-is-not-saved.md) | Fixed. |
| [Bug 760: after a restart of the store, a running domain stays `lost` or `stopped`](bug-760-a-running-domain-stays-lost.md) | Fixed. |
| [Bug 761: a stopped transient domain with a local disk cannot start](bug-761-a-transient-domain-cannot-start.md) | Fixed. |
| [Bug 762: another domain's stalled share holds up local disks](bug-762-a-neighbours-stalled-share.md) | Fixed in part. |
| [Bug 763: an overlay on a shared base cannot leave an older host](bug-763-a-shared-base-in-an-upgrade.md) | Fixed. |
| [Bug 764: a template leaves a linked clone of the other kind](bug-764-a-template-leaves-its-clone.md) | Fixed. |
| [Bug 765: a copy that reuses a spare loses its guard with its agent](bug-765-a-reused-spare-loses-its-guard.md) | Fixed. |
| [Bug 766: a guest that was to restart stays down if libvirtd crashes](bug-766-libvirtd-crashes-as-it-kills-qemu.md) | Fixed. |
| [Bug 770: the gate times routes under the race detector, beside other tests](bug-770-routes-timed-under-the-race-detector.md) | Fixed. |
| [Bug 771: a renamed domain boots an old disk](bug-771-a-label-under-an-old-name.md) | Fixed. |
| [Bug 772: a spare that was recovered with `ln -s` is deleted](bug-772-a-symbolic-link-to-a-spare.md) | Fixed. |
| [Bug 773: a domain that writes all over a large qcow2 image never moves](bug-773-scattered-writes.md) | Fixed. |
| [Bug 774: a stalled share with only a CD stops a guest](bug-774-a-stalled-cd.md) | Fixed. |
| [Bug 775: libvirt is left believing in saved memory](bug-775-saved-memory-that-is-not-there.md) | Fixed. |
| [Bug 776: a drain restarts a VM whose destination is only away](bug-776-a-restart-for-an-absent-host.md) | Fixed. |
| [Bug 777: a host that died before the upgrade keeps drains from being safe](bug-777-a-host-that-died-before-the-upgrade.md) | Closed with the old agents. |
| [Bug 780: a move hook changes the hardware of a domain's next boot](bug-780-a-hook-changes-the-hardware.md) | Fixed. |
| [Bug 781: a control plane in adopted domains does not come back](bug-781-a-domain-that-runs-the-store.md) | Fixed. |
| [Bug 782: a restart of the store hides an earlier restore](bug-782-a-restart-hides-a-restore.md) | Fixed. |
| [Bug 783: a move hook that exits with 255 is called again and again](bug-783-a-hook-exits-with-255.md) | Fixed. |
| [Bug 784: a move reorders mixed text in a domain's metadata](bug-784-reordered-metadata.md) | Fixed. |
| [Bug 790: a discarded copy that cannot end keeps its VM from the host](bug-790-a-discarded-copy-that-cannot-end.md) | Fixed. |
| [Bug 791: a starved source gives its moves up](bug-791-a-starved-source.md) | Fixed. |
| [Bug 800: a restart boots a domain's replaced image](bug-800-a-restart-boots-a-replaced-image.md) | Fixed. |
| [Bug 801: a reboot stops a domain that cannot start again](bug-801-a-reboot-leaves-a-domain-off.md) | Fixed in part. |
| [Bug 802: after a power cut in its move, a domain with a local disk cannot move](bug-802-a-stale-nbd-socket.md) | Fixed. |
| [Bug 803: a drain restarts a domain for a block job](bug-803-a-restart-for-a-block-job.md) | Fixed. |
| [Bug 804: a reboot of an enlarged domain overfills its host](bug-804-a-reboot-overfills-a-host.md) | Fixed. |
| [Bug 805: a drain is refused while the agent of a guest with a local disk restarts](bug-805-refused-while-an-agent-restarts.md) | Fixed. |
| [Bug 810: a stop loses a transient domain's definition](bug-810-a-stop-before-the-first-save.md) | Fixed. |
| [Bug 811: a stop succeeds for a domain that runs behind a silent agent](bug-811-stopped-behind-a-silent-agent.md) | Fixed. |
| [Bug 812: an old label holds back a domain whose disk is shared](bug-812-a-label-of-a-disk-that-is-gone.md) | Fixed. |
| [Bug 813: a preallocated qcow2 image arrives sparse](bug-813-a-preallocated-qcow2-arrives-sparse.md) | Fixed. |
| [Bug 814: a guest goes back to its source after it has run](bug-814-a-guest-goes-back-after-it-has-run.md) | Fixed. |
| [Bug 815: a schedule restarts a VM whose destination is only away](bug-815-a-schedule-restarts-for-an-absent-host.md) | Fixed. |
| [Bug 816: a prepared drain moves a VM to a host whose MTU has fallen](bug-816-a-prepared-copy-behind-a-smaller-mtu.md) | Fixed. |
| [Bug 817: a restore leaves the route of an external VM that was replaced](bug-817-an-orphan-route-after-a-restore.md) | Fixed. |
| [Bug 818: a booting VM that moves no longer holds up its spread group's restarts](bug-818-a-booting-vm-that-moves.md) | Fixed. |
| [Bug 850: a rack's command runs twice after a restore](bug-850-a-command-runs-twice.md) | Fixed. |
| [Bug 851: a rollout closes two racks of the control plane at once](bug-851-a-control-machine-that-is-no-host.md) | Fixed. |
| [Bug 852: backups show domains' secrets](bug-852-secrets-in-backups.md) | Fixed. |
| [Bug 853: a restart of the store holds up local disks while any host is away](bug-853-a-restart-holds-up-local-disks.md) | Fixed in part. |
| [Bug 854: a move drops the comments in a domain's metadata](bug-854-comments-in-metadata.md) | Fixed. |
| [Bug 860: a local disk that is a pool's volume cannot move](bug-860-a-pools-volume.md) | Fixed. |
| [Bug 861: a local disk that only the next boot has keeps a domain from moving](bug-861-a-disk-of-the-next-boot.md) | Fixed. |
| [Bug 862: a base that is named by `..` behind a link is looked for in the wrong place](bug-862-dots-behind-a-link.md) | Fixed. |
| [Bug 863: a drain does not name a stopped transient domain whose local disk stays](bug-863-an-unnamed-transient-domain.md) | Fixed. |
| [Bug 864: a drain leaves a stopped guest that has a local disk and a large MTU](bug-864-a-stopped-guest-with-a-large-mtu.md) | Fixed. |
| [Bug 865: the supervisor's keeper ends a disk's tracking during a move](bug-865-tracking-ends-behind-a-move.md) | Fixed. |
| [Bug 866: a disk stays on the slow path after its keeper was stuck](bug-866-tracking-that-never-ends.md) | Fixed. |
| [Bug 867: a keeper's store of descriptors stays one update behind](bug-867-a-store-one-update-behind.md) | Fixed. |
| [Bug 868: the copy of a local disk lets a guest exceed its `iotune` limits](bug-868-a-round-lifts-iotune.md) | Open on QEMU 10. |
| [Bug 869: a reboot boots an old definition's image](bug-869-an-old-definition.md) | Fixed. |
| [Bug 870: a discarded copy of a disk gets its real name](bug-870-a-discarded-copy-gets-its-name.md) | Fixed. |
| [Bug 871: a reboot leaves a sound domain off if one of its files has gone](bug-871-a-reboot-misses-a-disk.md) | Fixed. |
| [Bug 880: a restore undoes a host's growth](bug-880-a-restore-undoes-growth.md) | Fixed. |
| [Bug 881: a member that rejoins makes the store wait for one that left with it](bug-881-a-member-that-rejoins.md) | Fixed. |
| [Bug 882: a canary that is declared down stops no rollout](bug-882-an-evacuated-canary.md) | Fixed. |
| [Bug 883: a rollout gives up a drain that is restarting VMs](bug-883-restarts-are-no-progress.md) | Fixed. |
| [Bug 884: a restored return reopens a rack that was drained again](bug-884-a-restored-return.md) | Fixed. |
| [Bug 885: three orders overlook a reboot](bug-885-orders-during-a-reboot.md) | Fixed. |
| [Bug 886: a plain drain counts on copies that break a spread](bug-886-copies-that-break-a-spread.md) | Fixed. |
| [Bug 887: a passing fault of its source gets a VM restarted](bug-887-a-restart-for-a-passing-fault.md) | Fixed. |
| [Bug 888: admission ignores the limit of a memory cgroup](bug-888-a-cgroups-limit.md) | Fixed. |
| [Bug 889: a restart's copy ignores its cap, and tries only one host](bug-889-a-restarts-copy.md) | Fixed. |
| [Bug 890: last week's id passes for a new preparation or return](bug-890-last-weeks-id.md) | Fixed. |
| [Bug 891: a later drain takes the room of a restart that is waiting](bug-891-a-wait-loses-its-room.md) | Fixed. |
| [Bug 892: a drain that may restart its VM is refused beside an empty host](bug-892-no-room-beside-an-empty-host.md) | Fixed. |
| [Bug 893: a passing fault gets a VM's policy overridden](bug-893-an-override-for-a-passing-fault.md) | Fixed. |
| [Bug 900: a host that answers a fence's poll, and misses the next, is fenced with no probe](bug-900-a-fence-without-a-probe.md) | Fixed. |
| [Bug 901: a neighbour's firewall keeps a dead host from being fenced](bug-901-a-firewall-rejects-probes.md) | Fixed. |
| [Bug 902: a live host whose firewall rejects probes is fenced](bug-902-a-hosts-own-firewall.md) | Fixed. |
| [Bug 903: a leader passes over a host that would refuse its routes](bug-903-routes-under-an-old-key.md) | Fixed. |
| [Bug 904: a host that is passed over misses a route after a restart of the store](bug-904-unclaimed-routes-are-not-pushed.md) | Fixed. |
| [Bug 905: a router's interface is refused once it has an IPv6 address](bug-905-a-routers-interface-is-refused.md) | Fixed. |
| [Bug 906: a webhook whose token is replaced skips its backlog](bug-906-a-webhook-skips-its-backlog.md) | Fixed. |
| [Bug 907: an external VM is said to be created on another host](bug-907-an-external-vm-on-another-host.md) | Fixed. |
| [Bug 908: VMs with large specs cannot be deleted together](bug-908-deleting-large-specs.md) | Fixed. |
| [Bug 909: a list that cannot be written exits 0](bug-909-an-unwritten-list.md) | Fixed. |
| [Bug 910: two webhooks with a comma between them are one URL](bug-910-webhooks-with-commas.md) | Fixed. |
| [Bug 911: clients that retry a stopped VM fire an alert](bug-911-an-alert-for-a-stopped-vm.md) | Fixed. |
| [Bug 920: a domain that is behind loses two requests in each move](bug-920-frames-from-before-the-move.md) | Fixed. |
| [Bug 921: an accepted move is given up at once, because compression is not counted](bug-921-too-late-without-compression.md) | Fixed. |
| [Bug 922: a drain spends its whole window waiting for profiles](bug-922-profiles-of-a-crowded-host.md) | Fixed in part. |
| [Bug 923: a drain makes a shallow buffer drop tenants' packets](bug-923-shallow-buffers.md) | Open. |
| [Bug 940: a hook's passing failure refuses a job](bug-940-a-hook-that-says-try-again.md) | Fixed. |
| [Bug 941: a hook's `leave` has no ID after a boot](bug-941-a-leave-without-an-id.md) | Fixed. |
| [Bug 942: a QEMU whose log has its process ID in the name gets no log of images](bug-942-a-log-with-a-process-id.md) | Fixed. |
| [Bug 943 (K11): wrong bytes that no check sees](bug-943-bytes-that-no-check-sees.md) | Open. |
| [Bug 960: a start parts a VM from a local disk that has never moved](bug-960-a-start-parts-a-vm-from-its-disk.md) | Fixed. |
| [Bug 961: a stopped transient domain's disks count as nobody's](bug-961-a-stopped-transient-domains-disks.md) | Fixed. |
| [Bug 962: a stop just after a snapshot loses a transient domain's definition](bug-962-a-stop-just-after-a-snapshot.md) | Fixed. |
| [Bug 963: an evacuation drops a transient domain's edits](bug-963-an-edit-of-a-transient-domain.md) | Fixed. |
| [Bug 964: a base image that an aborted move has left bars its VM](bug-964-a-leftover-base.md) | Fixed. |
| [Bug 965: `chown -R` keeps a stopped transient domain from starting](bug-965-a-chown-of-a-stopped-domains-log.md) | Fixed. |
| [Bug 966: a replaced router is unreachable until guests' ARP entries expire](bug-966-a-dropped-announcement.md) | Fixed. |
| [Bug 967: a deleted external VM keeps its port](bug-967-a-renamed-interface.md) | Fixed. |
| [Bug 968: revoking the last controller ends the control plane](bug-968-revoking-the-last-controller.md) | Fixed. |
| [Bug 969: a standby resets a watcher's stream](bug-969-a-watcher-at-a-standby.md) | Fixed. |
| [Bug 970: broadcasts to a stopped VM fire an alert](bug-970-broadcasts-to-a-stopped-vm.md) | Fixed. |
| [Bug 971: events mislead about failures, tenants and wipes](bug-971-events-that-mislead.md) | Fixed. |
| [Bug 972: a repeated evacuation leaves off a VM that ran on the dead host](bug-972-an-evacuation-forgets-a-vm.md) | Fixed. |
| [Bug 973: a VM's own reservation blocks its evacuation](bug-973-a-restart-blocks-an-evacuation.md) | Fixed. |
| [Bug 974: a drain of several places ignores a maintenance's exclusions](bug-974-exclusions-of-several-places.md) | Fixed. |
| [Bug 975: an interrupted start leaves its VM `lost`](bug-975-an-interrupted-start.md) | Fixed. |
| [Bug 976: a host that was away keeps a revoked virtual IP](bug-976-a-virtual-ip-on-an-absent-host.md) | Fixed. |
| [Bug 977: a dead host fails `ferry vm virtual-ip` for good](bug-977-a-virtual-ip-on-a-dead-host.md) | Fixed. |
| [Bug 978: a start that a new leader finishes is blocked by its own room](bug-978-a-start-takes-its-own-room.md) | Fixed. |
| [Bug 979: a revived rollout says that every host has rebooted](bug-979-a-revived-rollout-vouches.md) | Fixed. |
| [Bug 980: a drain cuts a domain's power for a pending `virsh reboot`](bug-980-a-restart-for-a-pending-reboot.md) | Fixed. |
| [Bug 981: a sparse base image stalls a drain](bug-981-a-sparse-base.md) | Fixed. |
| [Bug 982: a new leader drops a stored job as damaged](bug-982-a-stored-job-is-dropped.md) | Fixed. |
| [Bug 984: a cancelled move is sent to an old agent](bug-984-a-cancelled-order-to-an-old-agent.md) | Fixed. |
| [Bug 985: a stop spoils a transient domain's definition if an image is away](bug-985-a-stop-without-an-image.md) | Fixed. |
| [Bug 990: a guard needs memory, and a running VM is killed](bug-990-a-guard-that-needs-memory.md) | Fixed. |
| [Bug 991: a domain that names its base cannot go to a host that has it](bug-991-a-named-base.md) | Fixed. |
| [Bug 992: a drain gives up a domain whose CD changed after the preparation](bug-992-an-image-after-the-preparation.md) | Fixed. |
| [Bug 993: a dry run passes an image that the move refuses](bug-993-an-image-without-a-disk.md) | Fixed in part. |
| [Bug 994: a host refuses to boot its own transient domain](bug-994-a-hosts-own-transient-domain.md) | Fixed. |
| [Bug 995: a replaced base is taken for a replaced CD](bug-995-a-base-taken-for-a-cd.md) | Fixed. |
| [Bug 996: a retired controller's name holds up local disks](bug-996-a-retired-controllers-name.md) | Open. |
| [Bug 997: a standby that was cut off cordons a host again](bug-997-an-uncordon-is-undone.md) | Fixed. |
| [Bug 1000: a stalled share holds up the forced stop of a transient domain](bug-1000-a-forced-stop-and-a-stalled-share.md) | Fixed. |
| [Bug 1001: a restart of libvirtd counts as an edit](bug-1001-a-restart-of-libvirtd-counts-as-an-edit.md) | Fixed. |
| [Bug 1002: an undefined domain boots from its deleted definition](bug-1002-an-undefined-domains-old-definition.md) | Fixed. |
| [Bug 1003: an evacuation boots an old definition's image](bug-1003-an-evacuation-boots-an-old-definition.md) | Fixed. |
| [Bug 1004: a touched or absent CD keeps a dead host's domain off](bug-1004-a-touched-cd-stops-an-evacuation.md) | Fixed in part. |
| [Bug 1005: a stopped transient domain cannot start once an image is replaced](bug-1005-a-transient-domains-replaced-image.md) | Fixed. |
| [Bug 1006: a new libvirtd ends a domain whose QEMU answers the old one's command](bug-1006-a-late-reply-kills-a-domain.md) | Fixed. |
| [Bug 1201: a restart of libvirtd kills a domain if `/run` is full or a hook fails](bug-1201-a-full-run-or-a-failing-hook.md) | Fixed. |
| [Bug 1020: a rack is called safe as a host with a VM changes into it](bug-1020-a-host-joins-a-rack-during-its-check.md) | Fixed. |
| [Bug 1021: a return takes a VM to a host that it had left before the drain](bug-1021-a-home-that-the-vm-had-left.md) | Fixed. |
| [Bug 1022: a preparation with --ignore-spread would take 1000 hours](bug-1022-a-preparation-that-ignores-spread.md) | Fixed. |
| [Bug 1023: a majority of the store's members can be revoked](bug-1023-revoking-the-stores-majority.md) | Fixed. |
| [Bug 1024: a wrong route's drops do not page](bug-1024-a-wrong-route-does-not-page.md) | Fixed, on hosts without a stopped VM. |
| [Bug 1025: the answers about a move that cannot end name no way on](bug-1025-a-move-that-cannot-end.md) | Fixed. |
| [Bug 1026: a VM is created on a host whose undrain is not yet stored](bug-1026-a-boot-before-the-undrain-is-stored.md) | Fixed. |
| [Bug 1040: `--fenced` covers a host that fell silent during its probes](bug-1040-silent-during-the-probes.md) | Fixed. |
| [Bug 1041: a restart that has ended keeps its room again](bug-1041-room-after-a-restart.md) | Fixed. |
| [Bug 1060: a controller's backup falls behind while its file is begun again](bug-1060-a-backup-falls-behind.md) | Fixed. |
| [Bug 1061: a backup cannot be restored once every control machine is lost](bug-1061-lost-control-machines.md) | Fixed. |
| [Bug 1062: a controller that is rebuilt from a copy admits revoked operators](bug-1062-a-copied-controller.md) | Fixed. |
| [Bug 1063: a viewer reads a rollout's command at the store](bug-1063-a-command-in-the-store.md) | Fixed. |
| [Bug 1080: a cordoned rack takes VMs once a host joins it](bug-1080-a-host-joins-a-cordoned-rack.md) | Fixed. |
| [Bug 1081: a move says `aborted` for a dead VM](bug-1081-aborted-for-a-dead-vm.md) | Fixed. |
| [Bug 1082: a host joins a cordoned rack while no controller runs](bug-1082-a-join-that-no-controller-sees.md) | Fixed. |
| [Bug 1090: a host is called safe during a rollout, although its return is ordered](bug-1090-safe-despite-a-return.md) | Fixed. |
| [Bug 1091: a rollout sets no cordon on a host whose rack has one](bug-1091-a-left-out-host-without-a-cordon.md) | Fixed. |
| [Bug 1210: a drain shuts VMs down, and only then queues for their disks](bug-1210-off-while-it-queues.md) | Fixed. |
| [K20: a rollout finds nothing old, while VMs run old libraries](bug-k20-old-libraries.md) | Fixed. |
| [K22: a guest that powers off between two keepers is listed as lost](bug-k22-a-power-off-between-two-keepers.md) | Fixed. |
| [K6: a linked clone that belongs to no VM loses its base](bug-k6-an-overlay-of-no-vm.md) | Fixed in part. |
| [K23: a recovery reports a failure although the guest runs](bug-k23-a-recovery-without-libvirtd.md) | Fixed. |
| [K24: a move that never began is called aborted, although its VM may have died](bug-k24-aborted-with-a-silent-source.md) | Fixed. |
| [K40: a guest's console gives orders to the operator's terminal](bug-k40-a-guest-commands-a-terminal.md) | Fixed. |
| [K73: a restart of the store keeps a scheduled drain from running](bug-k73-a-restart-pauses-schedules.md) | Fixed. |
| [Bug 1222: only Ferry had compression in the comparison with virsh](bug-1222-an-uncompressed-rival.md) | Fixed. |
| [Bug 1231: the forwarder does not load before Linux 6.9](bug-1231-a-stack-too-large-for-old-kernels.md) | Fixed. |
| [Bug 1211: the words of `--reason` steer a rollout](bug-1211-a-reason-steers-the-controller.md) | Fixed. |
| [Bug 1214: a terminal that is cut off stops a rollout for good](bug-1214-a-late-success.md) | Fixed. |
| [Bug 1212: a drain that has emptied its host ends `partial`](bug-1212-empty-but-partial.md) | Fixed. |
| [Bug 1213: after a power cut of the control plane, one dead host keeps every rack from being safe](bug-1213-a-dead-host-after-a-power-cut.md) | Fixed. |
| [Bug 1215: a deleted domain boots again, a crash has no event, and three more](bug-1215-five-wrong-answers.md) | Fixed. |
| [Bug 1202: a reboot boots an overlay that has been committed](bug-1202-a-committed-overlay.md) | Fixed. |
| [Bug 1219: a touched base image counts as another file](bug-1219-a-touched-base.md) | Fixed for domains. |
| [Bug 1205: a domain arrives with no network](bug-1205-a-port-is-left-unplugged.md) | Fixed. |
| [Bug 1206: what a network filter has learned does not follow the guest](bug-1206-a-filter-forgets.md) | Fixed. |
| [Bug 1207: a guest that a backup has frozen moves, and stays frozen](bug-1207-a-frozen-guest.md) | Fixed. |
| [Bug 1217: the dry run omits checks that the move makes](bug-1217-a-dry-run-omits-checks.md) | Fixed. |
| [Bug 1218: a CPU feature that the guest lacks is required](bug-1218-a-masked-cpu-feature.md) | Fixed. |
| [Bug 1220: a guest's own change counts as an edit](bug-1220-a-guests-own-change.md) | Fixed. |
| [Bugs 1204 and 1209: the old copy holds what the new one needs](bug-1204-a-move-stalls-a-disk-on-ceph.md) | Fixed. |
| [Bug 1203: reading a domain's memory undoes KSM](bug-1203-reading-undoes-ksm.md) | Fixed. |
| [Bug 1208: a name lookup lies inside the pause](bug-1208-a-lookup-in-the-pause.md) | Narrowed to a name server that fails just before the commit. |
| [Bug 1221: before Linux 6.11, a sound move can be called `damaged`](bug-1221-the-preempted-flag.md) | Fixed, but never seen. |
| [Bug 1241: the forecast ignores the number of disks](bug-1241-many-disks.md) | Fixed. |
| [Bug 1216: a schedule refuses an emergency, and history and events mislead](bug-1216-schedules-history-and-events.md) | Fixed. |
| [Bug 1330: a standby with a lagging backup ends the recovery](bug-1330-a-lagging-backup-ends-the-recovery.md) | Fixed. |
| [Bugs 1380 to 1382: three gaps in the rule for boots and in the door](bug-1380-gaps-in-the-rule-for-boots.md) | Fixed. |
| [Bug 1233: the operator's own VXLAN](bug-1233-the-operators-own-vxlan.md) | Fixed. |
| [Bugs 1383 to 1387: ports, filters and old records](bug-1383-ports-and-filters.md) | Fixed. |
| [Bug 1230: on QEMU 11.1 or later, a domain of the default machine type never moves](bug-1230-an-acknowledgement-that-nobody-asked-for.md) | Fixed. |
| [Bug 1234: with a pair of switches as a VTEP, no rack becomes safe to power off](bug-1234-a-pair-of-switches.md) | Fixed. |
| [Bugs 1560 to 1562: an interrupted claim, a hung BMC and the last rack](bug-1560-claims-and-fences.md) | Fixed. |
| [Bug 1460: Ferry thaws a freeze that a backup has made on the new host](bug-1460-a-thaw-of-the-wrong-freeze.md) | Fixed. |
| [Bug 1235: a moved domain's memory lands on the wrong NUMA node](bug-1235-the-wrong-numa-node.md) | Fixed. |
| [Bug 1236: a packet that is lost in a pause costs 200 ms](bug-1236-slow-retransmission.md) | Fixed. |
| [Bugs 1420 to 1425: six wrong answers of the cold path](bug-1420-wrong-answers-of-the-cold-path.md) | Fixed or narrowed. |
| [Bug 1240: wrong forecasts refuse domains at the default policy](bug-1240-forecasts-of-domains.md) | Fixed. |
| [Bugs 1242 and 1243: a VM is silent or slow during its copy](bug-1242-a-copy-slows-its-vm.md) | Narrowed. |
| [Bug 1520: `ferry trial` is refused for no good reason](bug-1520-a-boot-is-no-burst.md) | Fixed, by reading. |
| [Bug 1480: virsh confirms an edit that a move then drops](bug-1480-edits-that-a-move-drops.md) | Fixed. |
| [Bugs 1400 to 1407: second copies, old images and needless refusals at a boot](bug-1400-starts-and-boots.md) | Fixed, but 1403 and 1407 only in part. |
| [Bug 1232: under SELinux, no domain moves](bug-1232-selinux.md) | Narrowed: there is a module, which has been tried in part. |
| [Bug 1440: pings lost in one move between emulated hosts, and runs that did not finish](bug-1440-emulated-hosts-on-a-crowded-machine.md) | Open. |
| [Bugs 1461 to 1465: snapshots, pauses, sizes and a guest's agent](bug-1461-snapshots-pauses-and-sizes.md) | Fixed. |
| [Bug 1481: a saved definition goes by an old list of what domains may use](bug-1481-snapshots-and-an-old-list.md) | Fixed. |
| [Bugs 1740 to 1742: a port that stays down, a queue that overflows, and a TPM that a power cut takes](bug-1740-three-failures-of-the-gate.md) | Fixed, but 1741 not after an abort. |
| [Bugs 1800 to 1803: packets lost on the operator's network](bug-1800-lost-packets.md) | Fixed, but for Open vSwitch's own drops. |
| [Bug 1700: a drain ends `partial` as its dead host is fenced](bug-1700-down-before-fenced.md) | Fixed. |
| [Bug 1620: a stalled fill stops every start on its host](bug-1620-a-stalled-fill-stops-every-start.md) | Fixed for fills, but not for the other files that an agent opens. |
| [Bugs 1820 to 1825: wrong answers of drains, forecasts and the history](bug-1820-answers-of-drains.md) | Fixed, but 1821 only in part. |
| [Bugs 1880, 1882 and 1900: a move in a reboot, a long redirect, and a dead host in a preparation](bug-1880-reboots-redirects-and-a-dead-host.md) | Fixed. |
| [Bug 2004: a detached disk comes back on an older image](bug-2004-a-detached-disks-old-image.md) | Fixed. |
| [Bug 2021: a dead share that a domain has left hangs its start](bug-2021-a-dead-share-that-a-domain-has-left.md) | Fixed. |
| [Bug 2110: an upgrade forgets the images that the last release recorded](bug-2110-the-last-releases-images.md) | Fixed. |
| [Bug 2111: an old network disk passes under another name of its server](bug-2111-an-old-server-by-another-name.md) | Fixed. |
| [Bug 2112: daily backups push old images out of the history](bug-2112-a-long-history.md) | Fixed. |
| [Bug 2113: a start by hand on another host is refused if it has many images](bug-2113-the-disks-of-a-start-are-cut-short.md) | Fixed. |
| [Bug 2114: a search for linked clones takes unread files for none](bug-2114-an-unfinished-search-for-clones.md) | Fixed, up to about a million files. |
| [Bug 2115: a running domain leaves with a stopped transient domain's disk](bug-2115-a-running-domain-and-a-stopped-transient-one.md) | Fixed. |
| [Bug 2001: a second copy starts on a prepared drain's destination](bug-2001-a-second-copy-on-a-prepared-destination.md) | Fixed. |
| [Bug 2002: two hosts start one stopped domain](bug-2002-two-hosts-start-a-stopped-domain.md) | Fixed. |
| [Bug 2003: a domain that is made again from its template runs twice](bug-2003-a-template-without-a-uuid.md) | Fixed. |
| [Bug 2006: a refused restore becomes a cold boot](bug-2006-a-refused-restore-boots.md) | Fixed. |
| [Bug 2100: a host whose agent or store is down starts another host's domain](bug-2100-a-start-while-the-agent-is-down.md) | Fixed, unless the host has never heard of the domain. |
| [Bug 2101: a client that goes round the door starts a second copy](bug-2101-a-start-round-the-door.md) | Fixed. |
| [Bug 2102: a domain's old host starts it after `virsh migrate`](bug-2102-a-start-after-virsh-migrate.md) | Fixed. |
| [Bug 2103: a domain starts elsewhere while its host is only declared down](bug-2103-a-host-that-is-only-declared-down.md) | Fixed. |
| [Bug 2104: a new leader forgets a start on another host](bug-2104-a-new-leader-forgets-a-start.md) | Fixed. |
| [Bug 2186: two domains with one disk start at once on one host](bug-2186-twins-start-at-once.md) | Fixed. |
| [Bug 2187: a start passes for a move's own](bug-2187-a-start-while-a-move-is-admitted.md) | Fixed. |
| [Bug 2188: refused starts keep an arriving guest paused](bug-2188-refusals-pause-an-arriving-guest.md) | Fixed for clients of the door. |
| [Bugs 2182 and 2185: gaps around `virsh migrate`](bug-2182-gaps-around-virsh-migrate.md) | Open, but for a part of 2185. |
| [Bug 2117: a run that nobody adopts leaves no record of its images](bug-2117-a-run-that-nobody-adopts.md) | Open. |
| [Bug 2116: a former host refuses a domain's true image](bug-2116-a-former-hosts-record.md) | Fixed. |
| [Bug 2200: a live attach brings a disk back on its old image](bug-2200-an-attach-of-an-old-image.md) | Fixed. |
| [Bug 2201: an offline migration makes a domain's old image the last](bug-2201-an-offline-migration.md) | Fixed. |
| [Bug 2202: a superseded base boots once it has been copied back to its path](bug-2202-a-base-that-is-put-back.md) | Fixed. |
| [Bug 2203: a detached disk's last image is refused once it is renamed](bug-2203-a-renamed-detached-overlay.md) | Fixed. |
| [Bug 2204: an old image that outstays its successor is no longer superseded](bug-2204-an-image-that-outstays-its-successor.md) | Fixed. |
| [Bug 2206: a snapshot under a former overlay's name frees that overlay's base](bug-2206-a-reused-overlay-name.md) | Fixed. |
| [Bug 1881: an old XML boots an old image on another host](bug-1881-an-old-xml-on-another-host.md) | Fixed, unless Ferry has no current record of the images. |
| [Bug 2009: a short freeze lets `--fenced` pass for a live host](bug-2009-a-probe-that-did-not-finish.md) | Fixed. |
| [Bug 2010: a restore revives a fence that was lifted](bug-2010-a-revived-fence.md) | Fixed. |
| [Bug 2011: `host fence` cuts a host that has come back and received a VM](bug-2011-a-fence-of-an-open-host.md) | Fixed. |
| [Bug 2016: `store backup /dev/stdout` saves nothing, and replaces the device](bug-2016-a-backup-replaces-a-device.md) | Fixed. |
| [Bug 2018: a viewer reads a BMC's password in the events](bug-2018-a-password-in-the-events.md) | Fixed. |
| [Bug 2040: a dead host's VM cannot be left off](bug-2040-a-dead-hosts-vm-cannot-be-stopped.md) | Fixed. |
| [Bug 2041: Ctrl-C cancels an evacuation that should go on](bug-2041-an-interrupted-evacuation.md) | Fixed. |
| [Bug 2042: an evacuation boots a VM that was already lost](bug-2042-an-evacuation-boots-a-lost-vm.md) | Fixed. |
| [Bug 2045: a fence agent's failure hides its cause](bug-2045-a-fence-agents-cause.md) | Fixed. |
| [Bug 2046: a power cut takes the TPM of a domain whose local disk has just arrived](bug-2046-the-flush-of-an-arriving-tpm.md) | Fixed. |
| [Bug 2130: `--fenced` covers a host that nobody has probed](bug-2130-a-host-that-nobody-probed.md) | Fixed. |
| [Bug 2131: an evacuation that was cut short boots a guest that has shut itself down](bug-2131-an-evacuation-stays-under-way.md) | Fixed, but for a guest that does so before any leader sees its boot. |
| [Bug 2132: a new leader forgets a host's clone, and other calls reach it](bug-2132-a-forgotten-clone.md) | Fixed, once the clone is known. |
| [Bug 2133: a host is removed before a standby has put its VMs back](bug-2133-a-removal-before-the-standbys-import.md) | Fixed. |
| [Bug 2005: a boot on another host drops the edits that the old host confirms](bug-2005-edits-during-a-boot-elsewhere.md) | Fixed, but in part round the door. |
| [Bug 2007: the door takes a call that saves memory for harmless](bug-2007-a-save-taken-for-harmless.md) | Fixed. |
| [Bug 2008: the door's death destroys a domain that was started with `--autodestroy`](bug-2008-the-doors-death-destroys-a-domain.md) | Fixed, but not within a large message. |
| [Bug 2017: a guest lands in the VLAN of a domain that has ended](bug-2017-the-port-of-another-domain.md) | Fixed, but for one kind of boot. |
| [Bug 2028: an agent's restart cuts off a container that has mounted libvirt's socket](bug-2028-a-mounted-socket.md) | Fixed. |
| [Bug 2038: `virsh destroy` on a move's destination succeeds, and the guest runs on](bug-2038-a-destroy-on-the-destination.md) | Fixed. |
| [Bug 2120: a domain that was undefined and then destroyed boots again](bug-2120-undefined-and-then-destroyed.md) | Fixed, if the door hears of it. |
| [Bug 2121: Ferry thaws a freeze that a backup has made round the new host's door](bug-2121-a-freeze-round-the-door.md) | Fixed for a freeze of up to two minutes. |
| [Bug 2012: `undrain` reopens a rack under its overdue command](bug-2012-a-rack-reopens-under-its-command.md) | Fixed. |
| [Bug 2013: Ctrl-S on a rollout's terminal fails a rack](bug-2013-a-paused-screen.md) | Fixed. |
| [Bug 2140: a cancellation lets `undrain` reopen a rack before its reboot](bug-2140-a-cancel-before-the-reboot.md) | Fixed. |
| [Bug 2141: a retry reopens a rack under the command that was given up](bug-2141-a-retry-beside-a-lost-command.md) | Fixed. |
| [Bug 2014: an `--id` that has left the history acts again](bug-2014-a-pruned-id-acts-again.md) | Fixed. |
| [Bug 2015: a repeated rollout ignores changed flags](bug-2015-a-repeat-drops-flags.md) | Fixed. |
| [Bug 2142: a repeated drain or move ignores `--reason` and `--now`](bug-2142-a-repeat-drops-its-reason.md) | Fixed. |
| [Bug 2023: a host with many domains is never checked](bug-2023-a-crowded-host-goes-unchecked.md) | Fixed. |
| [Bug 2039: a repeated `StopVMs` reboots twice](bug-2039-a-repeated-reboot.md) | Fixed. |
| [Bug 2043: a cancelled rollout lifts `host down --fenced`](bug-2043-a-rollout-lifts-a-down.md) | Fixed. |
| [Bug 2170: an unattended fence kills a VM that serves through its host's router](bug-2170-a-local-router.md) | Fixed. |
| [Bug 2171: an unattended fence misses an interface that was plugged after adoption](bug-2171-a-plugged-interface.md) | Fixed. |
| [Bug 2172: `host down` of one host makes Ferry switch off another](bug-2172-a-companion-declared-down.md) | Fixed. |
| [Bug 2173: an unattended fence cuts a drained host, for a VM that had crashed](bug-2173-a-crashed-vm-counts-as-running.md) | Fixed. |
| [Bug 2174: during an upgrade, an unattended fence switches off a host that answers pings](bug-2174-an-old-agents-probe.md) | Fixed. |
| [Bug 2176: an unfinished fence acts again on a host that has been repaired](bug-2176-a-fence-outlives-a-repair.md) | Fixed. |
| [Bug 2191: a rollout takes a fence's cordon for an operator's](bug-2191-a-closure-passes-for-a-cordon.md) | Fixed. |
| [Bug 2193: one bystander that cannot probe blocks every fence](bug-2193-a-bystander-blocks-every-fence.md) | Fixed. |
| [Bug 2175: after a restore, a host of a split part gets its command again](bug-2175-a-split-part-after-a-restore.md) | Fixed. |
| [Bug 2177: `drain --now` tells tenants that their VMs will not move](bug-2177-now-calls-a-move-off.md) | Open. |
| [Bug 2190: after a second Ctrl-C, a rack reopens while its command still runs](bug-2190-an-interrupted-command.md) | Fixed. |
| [Bug 2192: after `--return-within`, a host opens although its reboot is still to come](bug-2192-a-reboot-after-return-within.md) | Fixed. |
| [Bug 2195: a repeat that sets a flag to zero is taken for one that leaves it out](bug-2195-a-flag-set-to-zero.md) | Open. |
| [Bug 2163: as a move begins, a read-only client is told that a domain has no snapshots](bug-2163-snapshots-and-read-only-clients.md) | Open. |
| [Bug 2165: a snapshot that is deleted as a stopped domain's disk leaves comes back](bug-2165-a-deleted-snapshot-comes-back.md) | Fixed, unless it goes round the door. |
| [Bug 2047: a boot is tried again on the host that has just refused it](bug-2047-a-boot-on-the-host-that-refused-it.md) | Fixed. |
| [Bug 2048: a guest that was to restart stays off, if libvirtd crashes with it](bug-2048-libvirtd-dies-with-a-guest.md) | Fixed. |
| [Bug 2160: a command that waits for a paused domain's move aborts its QEMU](bug-2160-a-command-aborts-a-paused-arrival.md) | Fixed for commands that pass the door. |
| [Bug 2161: a paused domain's move loses its UEFI variables](bug-2161-a-paused-move-loses-uefi-variables.md) | Fixed. |
| [Bug 2162: `--adopt-all` deletes a crashed transient domain's only definition](bug-2162-a-crash-passes-for-a-deletion.md) | Fixed. |
| [Bug 2150: a drain hangs if the destination's link for moves dies in the pause](bug-2150-a-link-dies-in-the-pause.md) | Fixed in part. |
| [Bug 2164: a renamed domain with a snapshot blocks its host's drain](bug-2164-a-renamed-domain-with-a-snapshot.md) | Fixed. |
| [Bug 2151: a rollout fails every healthy host if no VM is on a tenant's network](bug-2151-a-rollout-without-tenants.md) | Fixed. |
| [Bug 2152: a rollout reopens a host to which no VM can move](bug-2152-the-trial-misses-the-main-network.md) | Fixed. |
| [Bug 2153: a rollout is refused for a domain that has just been adopted](bug-2153-a-rollout-after-an-adoption.md) | Open. |
| [Bug 2210: a starved domain gets one frame twice](bug-2210-a-starved-guest-gets-a-frame-twice.md) | Open. |
