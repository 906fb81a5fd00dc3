# Bug 33: a host can choose a VM's policy

**State.** Fixed in part.

## How it showed

After any restart of the store, a host used a permit to move its VM to "restore" the record, with `max_slowdown: -1e300`. The planner then looped for ever
with its lock held, and every move and drain hung.

## The cause

No permit covers a policy or virtual IPs, and the store checked only the latter's form.

## The fix

- The store refuses a policy that no operator could have set, and the planner's loop ends whatever it is given.
- The store refuses any change of policy or virtual IPs under a permit of its own incarnation, since it has forgotten nothing since then.

That costs nothing.

## What is left

If the store has lost a VM's record, or its last move, a host with the newest permit can still put it back with another valid policy, or with other virtual IPs. The fix to try is to
have the controller sign both, with a serial of their own, and to have each keeper hold that signature. It was not attempted.

## Tests

`TestAHostCannotHangThePlannerWithAPolicy`, `TestAHostCannotChangeAPolicyThatTheStoreKnows` and `TestAHostCannotPutBackAnImpossiblePolicy`.
`TestAHostCannotChangeAPolicyThatTheStoreHasForgotten` is expected to fail.

An independent review took out each of the store's two refusals, and saw its test fail.
