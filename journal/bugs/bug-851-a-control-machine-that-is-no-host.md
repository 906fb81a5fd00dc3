# Bug 851: a rollout closes two racks of the control plane at once

**Fixed.** A review of Ferry's stated limits listed it as K19.

**Cause.** A rollout finds the control plane's racks by their hosts' addresses. Without `--control-plane`, it takes a control machine that is no host to be in none of its racks.

**Tries.** A control machine now counts as in a rack if only that rack has hosts in its /24, /25 or /26, as in a routed fabric. `TestAControlMachineIsFoundByItsRacksSubnet` failed without that.

Otherwise nothing that Ferry can read says where the machine stands, until it goes dark. The review proposed to refuse the order until the racks are named.
That would refuse `--at-once` in every fleet that is installed as the guide says, whose control machines have their own subnet, and although a command that reboots only hosts cannot harm them.

**Fix.** Each control daemon now has the setting `rack`, and [publishes it](../positive-reports.md). `--at-once` is refused only if a machine is still unplaced, another could be closed beside it, and the order has no `--control-plane`.
So that cost is paid once, by one setting or by `--control-plane none`.

**Test.** `TestNoTwoRacksAreClosedAtOnceThatMayHoldControlMachines` was marked to fail.
