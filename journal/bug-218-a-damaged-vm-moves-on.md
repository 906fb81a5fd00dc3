# Bug 218: a damaged VM moves on before its new host has heard

**State:** open. The move that did the damage reports it, but the VM is not marked, so later moves are allowed and say `verified`.

**How it showed.** An independent review planted a write at the commit in a lab, and cut the source off. The move said `pending`, and a second move took the VM to a third host.
When the source was back, the first job said `damaged`. The VM could still be moved, and no `vm.damaged` event came.

**Cause.** Only the source's agent marks a VM, by telling the move's destination. That host may no longer have the VM. The agent also forgets what it has to tell
if it restarts after it has deleted its copy.

**Considered, and not tried.**

- Refusing to move a VM whose check is pending. A check stays pending for ever if its source loses power, so that would block drains of sound VMs.
- Keeping the mark in the VM's record, where the leader would write it when a check fails, and a boot would clear it. That closes both cases.
  It needs a rule that lets a controller change a running VM's record, also while the VM is in another move.

**Test.** `TestANewHostHearsOfAMissedWriteFromItsSourcesNextAgent` in `agent` shows the case of the restart, and is marked.
