# Bug 2152: a rollout reopens a host to which no VM can move

**State:** fixed.

**How it showed.** In an independent review of the core, a host with a network for moves came back with port 7402 closed on its main address. The rollout called it done, and every move there failed.

**Cause.** The trial dialled only on the network for moves, but a move's link crosses the main one.

**Fix.** It dials on both, which costs one more connection for each trial.

**Test.** `TestARolloutTriesThePathsThatItsHostsUse`.
