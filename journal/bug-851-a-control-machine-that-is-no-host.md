# Bug 851: a rollout closes two racks of the control plane at once

**Open.** A review of Ferry's stated limits listed it as K19.

**Cause.** A rollout finds the control plane's racks by their hosts' addresses. Without `--control-plane`, it takes a control machine that is no host to be in none of its racks.

**Tries.** None. The review proposed to refuse the order until the racks are named. That needs a way to say that such a machine is in none of them.

**Test.** `TestNoTwoRacksAreClosedAtOnceThatMayHoldControlMachines` is marked. It accepts a refusal too.
