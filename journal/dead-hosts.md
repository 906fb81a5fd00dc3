# A dead host is named, and a fenced one holds up no drain

`ferry status`, an event and a paging alert name a host that has stopped answering. A drain passes over the VMs of a host that an operator has fenced. This fixes bugs 170, 171 and 175.

## The problems

Independent reviews found all three.

- **170.** A host lost power. Only `ferry host list` said so, and nobody was paged, since the alert matched `lost` and the VMs were `unknown`.
- **175.** After `ferry host down --fenced`, each drain of that rack planned live moves from the dead host, waited, and ended `partial`, while `ferry host check` called the rack safe.
- **171.** Refusals gave false reasons, and advice that could not be followed.

## The choices

- **A fenced host's VMs stay `unknown`.** Calling them `lost` would have fixed the alert and the drain at once. It was not built, because a lost VM may be booted by a repeated `ferry vm create`, and a fence can be a
  mistake. The planner's view has one fact instead, `PoweredOff`, and a drain skips such a VM and says how to boot it. A host that is only declared down still leaves its drain `partial`.
- **The alert uses the existing count of `unknown` VMs,** so it also covers a stuck keeper, and works against a controller of 85a756e2.
- **Each new leader repeats the event.** Remembering it would need a record, and a repeated event does no harm.
- **Blockers are grouped by their text,** without their subjects and figures. They were grouped by kind, so "the same is true of" hid a Ceph domain's real blocker behind another's local disk.
- **Advice follows the host's state.** Nothing tells an operator to declare down a host that is down, or to run `virsh` on a dead one. A job's cures leave out the VMs that have moved.
  A test checks each flag that a message gives to a `ferry` command. It cannot see a flag that is advised without its command, as `--spread` was to `ferry vm start`; that message was rewritten by hand.
- **Only a source that knew its move is said to have restarted.** On hosts starved of CPU, leaders lost their terms before their orders had arrived, and the aborts blamed a restart.
  A source knew its move if it has reported on it, or if the ledger showed the move before the source was asked. The same guess could call an open move `aborted` just as a late order began it.

The two false reasons that blamed the network are in the entries on QEMU's and libvirt's failed loads, and on hosts' health.
