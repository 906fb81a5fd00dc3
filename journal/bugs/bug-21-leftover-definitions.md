# Bug 21: a host that lost power in a move boots a second copy of a domain

**State:** fixed.

**How it showed.** Either host kept the definition, `ferry audit` found nothing, and `virsh start` ran a second copy. With no fault, a drain said "safe to power off" while the source still had the definition or the paused QEMU.

**The cause.** Nothing durable named a definition that was in a move, and the agent stopped reporting a copy as soon as it had asked for its end.

**The fix.** Both keepers sync a marker before the copy, and a hook in the package refuses to start a marked domain (`vm/libvirt/hook.go`). The destination locks its marker to let the move's own QEMU through,
and defines the domain only afterwards. `ferry doctor`, the dry run and the keepers test the hook by asking libvirt to start a marked domain that cannot start.

After a power cut the agent asks the ledger (`vm/domain/leftover.go`). It undefines another host's domain, and unmarks its own. A missing or restored record, or an open move, decides nothing.
If neither host has a copy, the controller closes the move, so that the source can start the domain again. Every marker, and every copy that is ending, keeps its host from being safe, and `ferry audit` names those that last.

**The cost.** No domain moves to or from a host whose libvirt lacks the hook. Each side of a move has one more synced file, and at most one test of the hook, before the copy. A host is safe a moment later.
A domain that was lost in a move cannot be started until the store and both agents answer, or an operator removes the marker.

An independent review read what becomes of a marker after a wipe or a restore of the store. One of a domain that runs nowhere stays until an operator removes it, and the guide now says how.

Another found that the hook let a marked domain start if a line of its metadata looked like a second `<uuid>`. It now takes the first: `TestTheHookIsNotMisledByADomainsMetadata`. A later review read that, and found no fault.

**Tests.** `TestAHostThatLostPowerInAMoveBootsNoSecondCopy`, `TestAHostIsNotSafeWhileItHasACopyOfADomain`, and those in `test/libvirthook_test.go`.
