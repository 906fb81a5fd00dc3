# Bug 33: a host can choose a VM's policy

**State.** Fixed.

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

The costs are those of bug 12.

## What no fix can cover

If the store has lost a change, the VM's host is its only witness. One that withholds it cannot be told from one that was cut off when the change was made.

## The VMs of release 0.1

Release 0.1 signed no settings, and its permits are good with any. A new permit is not enough, since the host keeps the old one. At first only a
[rotation of the authority](../../docs/rotation.md) voided that: it signs each such VM's settings and binds its permit to them (`pki/enroll/rotation.go`).

Without a rotation the bug stayed. A wiped store could not tell a liar from an honest host that had been away since the upgrade, and to refuse both would lose running VMs.
[The migration](../ending-the-upgrade.md) now records which hosts have been given signed settings, and that entry lists the limits.
`TestAHostCannotChangeAForgottenPolicyOfAVMFromBeforeTheUpgrade` and `TestAnUnboundPermitStaysVoidWhenTheStoreForgets` cover it.

## Tests

`TestAHostCannotHangThePlannerWithAPolicy`, `TestAHostCannotChangeAPolicyThatTheStoreKnows` and `TestAHostCannotPutBackAnImpossiblePolicy`.
`TestAHostCannotChangeAPolicyThatTheStoreHasForgotten` and `TestAHostPutsBackOnlyTheLatestSettingsThatAControllerHasSigned` cover the signature, and `TestAfterARotationNoPermitOfRelease01IsGoodWithOtherSettings` the rotation.

An independent review took out each of the store's two refusals of unsigned settings, and saw its test fail. A second did the same for the rotation, and by reading found no way for that to strand a running VM.
