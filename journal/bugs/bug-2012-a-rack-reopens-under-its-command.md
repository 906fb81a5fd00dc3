# Bug 2012: `undrain` reopens a rack under its overdue command

**Fixed.** An independent review of the operator's tools found it. The same loss after a terminal was cut off had been known as a lead.

**How it showed.** A command outlasted the rollout's deadline, with its terminal connected. The rack became `failed`, `ferry undrain --return` exited 0, and the command's reboot lost the VM that had come home.

**Cause.** The guard went by the rack's stage in the latest rollout. So every way out of `running` ended it: an overdue command, a lapsed claim, a resume or a retry, a later rollout, or 30 s after a restore.

**Fix.** The guard goes by what is known of the command. A rack's record lists its open claims, and only a terminal's report closes one, however late, even in an earlier rollout.
`State.CheckMayReopen` lets an operator reopen the rack on one of three proofs:

- the command has reported a failure, or was never started;
- every host has booted after a shutdown, or in any way under `--hard-reset`;
- the operator gives `--command-ended`.

No proof counts while a terminal renews the claim, just as `--fenced` is refused for a host that answers. A return's dry run shows the refusal too.
If the store has lost the record, the mark on the hosts' holds keeps the rack closed until the operator's word. Records of earlier releases get their open claims from their reasons.

**Options.** The hosts' boots could have gone into the holds, which outlast a wipe. But the store refuses an older agent's write that drops a field of a hold.
`--command-ended` could have been a field of a return's order. But a repeat of that order would then overrule a later night's command, so it takes two commands.

**Cost.** After a lost terminal, a rack with a dead host, or under `--no-reboot`, needs the flag. For 30 s after a change of leader it needs the flag even if it has rebooted.
An undrain of such a rack waits up to 5 s for silent hosts.

**What is left.** A command that exits with an ordinary error is believed to have ended, although it may have ordered a reboot first.
Bugs [2190](bug-2190-an-interrupted-command.md) and [2192](bug-2192-a-reboot-after-return-within.md) were two more gaps.

**Tests.** `TestARackStaysClosedUnderACommandThatItsRolloutHasGivenUp` in the simulation, which failed without the fix, `TestOnlyProofReopensARackThatHasHadItsCommand` and `TestNothingReopensARackWhileATerminalRunsItsCommand`.
