# Bug 75: after the store has restarted, `ferry recover` needs `--fenced` although the destination has rebooted

**State:** open.

## How it showed

A VM was in doubt when the whole store restarted. Its destination then came back from a power cut, and every host answered. `ferry recover` still
refused: "the store was restored during its move ... pass --fenced". P15 says that a reboot of the destination is enough. Two audits have seen it.
The refusal is safe, but it has an operator vouch for what Ferry could check, and the VM stays paused until then.

## The cause

A source whose move began in an earlier incarnation of the store cannot tell whether the VM ran on the destination and moved on. Going by its
refusal, it takes only `--fenced` as proof, and not the reports of every host. The code has not been traced further.

## The fix left to try

None has been tried. Let the controller vouch to the source once every host has reported in the new incarnation, and none has a copy.

## The test

`TestStories/store-restart-in-doubt`, in `test/audit`, is expected to fail.
