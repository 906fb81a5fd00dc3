# Bug 111: a host that is launching a VM is called safe after a change of leader

**State:** fixed.

**How it showed.** An independent review slowed a host's storage, and froze the leader a second into `ferry vm start`. Under the next leader, `ferry drain` and `ferry host check` called the host safe to power off. Three seconds later the VM ran there.

**Cause.** Only the leader that had ordered a boot knew of it. A host's report left out a copy that was still being launched, so the VM seemed lost.

**Fix.** A host reports the VMs that it has been told to start. Such a VM is `unknown`, and keeps its host from being safe. Each poll and each start also carries the number of the leader's term, and a host that a later leader has polled refuses
an earlier one's start (`agent/starts.go`). So a request that is still on its way cannot undo "safe" either.
An agent that restarted used to forget that number until its next poll. It now keeps it in the file `term` (`TestARestartedAgentStillRefusesAFormerLeader`, a unit test). No poll waits for that write, so a power cut just after an election can still lose it.

**Cost.** The agents' API has the new fields `term` and `starting`. A start that is overtaken by a change of leader is refused, and has to be repeated. An agent of release 0.1 has this bug until it is upgraded.

**Tests.** `agent.TestANewLeaderLearnsOfEveryStartThatTheLastHasAskedFor` and `cli.TestAHostIsNotSafeWhileItLaunchesAVMForAFormerLeader`.

An independent review repeated the case 3 times, and each drain waited for the VM and moved it. The same launch, with a store that went back, showed [bug 125](bug-125-vouching-while-it-launches.md).

**Without the fix.** An independent review kept the term from being saved, and the unit test failed: a former leader could boot a VM. That test supplies its own file, so `TestAnAgentWritesDownWhichControllerLeads` now covers the real agent, and fails if that has none.
