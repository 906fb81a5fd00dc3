# Bug 33: a host can choose a VM's policy

**State.** Fixed, except for the VMs that release 0.1 has booted.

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

An independent review found that a fix is possible. Once every agent is new, the leader could sign each VM's settings and give it a new permit. A rotation of the authority would then void the old ones.
That has not been tried. `TestAHostCannotChangeAForgottenPolicyOfAVMFromBeforeTheUpgrade` shows the bug, and is expected to fail.

## Tests

`TestAHostCannotHangThePlannerWithAPolicy`, `TestAHostCannotChangeAPolicyThatTheStoreKnows` and `TestAHostCannotPutBackAnImpossiblePolicy`.
`TestAHostCannotChangeAPolicyThatTheStoreHasForgotten` and `TestAHostPutsBackOnlyTheLatestSettingsThatAControllerHasSigned` cover the signature.

An independent review took out each of the store's two refusals of unsigned settings, and saw its test fail.
