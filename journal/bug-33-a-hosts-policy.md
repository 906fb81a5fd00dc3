# Bug 33: a host can choose a VM's policy

**State.** Fixed, except for the VMs that release 0.1 has booted, until the authority has been rotated.

## How it showed

After any restart of the store, a host used a permit to move its VM to "restore" the record, with `max_slowdown: -1e300`. The planner then looped for ever
with its lock held, and every move and drain hung.

## The cause

No permit covered a policy or virtual IPs, and the store checked only the latter's form.

## The fix

- A controller signs each VM's policy and virtual IPs, with a serial, as for [bug 12](bug-12-restored-settings.md). The store takes other settings from a host only with that signature, and only if
  they are later than the record's.
- Each permit names the serial of the settings at its issue, and is good with no earlier ones. So a host can neither strip the signature nor go back past the VM's last boot or move.
- A rotation of the authority signs the settings again, with the permit. A permit also holds a digest of the settings, so the next move makes up for a void signature that an older backup has brought back.
- The planner's loop ends whatever it is given.

Once any record has been signed the controllers always sign, so a host cannot stop them by posing as one of release 0.1. The costs are those of bug 12.

## What no fix can cover

If the store has lost a change, the VM's host is its only witness. One that withholds it cannot be told from one that was cut off when the change was made.

## What is still open

Release 0.1 signed no settings. Under one of its permits the store refuses only a policy that no operator could have set, and any change
to a record that it has not forgotten. The VM gets a better permit at its next boot, or at its first move after a change of settings.

A new permit is not enough, since the host keeps the old one. Only a [rotation of the authority](../docs/rotation.md) voids that. So a rotation, once every agent is new, signs each such VM's settings and
binds its permit to them (`pki/enroll/rotation.go`). It begins before the controllers switch, so that the new authority signs no unbound permit for a move. It misses a VM that is in a move until the switch, and moves
again at once. The cost is that no agent can then go back to release 0.1.

Without a rotation the bug stays. A wiped store cannot tell a liar from an honest host that has been away since the upgrade, and to refuse both would lose running VMs. The fix left to try is for the controllers
to keep those VMs' settings on their disks, and put them back. The registers of [bug 16](bug-16-wiped-stopped-vms.md) now have those settings, but are not used against a host's claim.
`TestAHostCannotChangeAForgottenPolicyOfAVMFromBeforeTheUpgrade` shows the bug, and is expected to fail.

## Tests

`TestAHostCannotHangThePlannerWithAPolicy`, `TestAHostCannotChangeAPolicyThatTheStoreKnows` and `TestAHostCannotPutBackAnImpossiblePolicy`.
`TestAHostCannotChangeAPolicyThatTheStoreHasForgotten` and `TestAHostPutsBackOnlyTheLatestSettingsThatAControllerHasSigned` cover the signature, and `TestAfterARotationNoPermitOfRelease01IsGoodWithOtherSettings` the rotation.

An independent review took out each of the store's two refusals of unsigned settings, and saw its test fail. A second did the same for the rotation, and by reading found no way for that to strand a running VM.
