# Bug 640: `--fenced` is believed while the host's kernel answers

**Found by** a review of Ferry's stated limits, as K3. An independent check of the whole cluster then showed it.

**How it showed.** Only a host's agent was dead. `host evacuate --fenced`, or `host down` and `vm start --fenced`, exited 0, and two copies of each VM answered clients.

**Cause.** Only an agent's answer could refute a fence, and only in `host down` and `host evacuate`. The probes of bug 174, which find a live kernel, served only the power-off check.
`recover --resume --fenced` did not even ask the destination's agent.

**Fix.** `proof/fence.go` is the one check, for `host down`, `host evacuate`, `host readdress`, `vm start`, `vm delete` and `recover`. The leader probes the agent's port, and a host in the same rack
and a few others probe the trial port. One answer refuses the command, before it has changed anything. So a firewall on one port, a cut between the leader and the host, or agents too old to probe do not hide a live host.
A command that names VMs speaks of their silent hosts, and after a restore of every host that has not reported. `recover --fenced` is also refused while any other agent answers and holds a copy.

The power-off check's last probes were not used. They can be two seconds old, so they would refuse the true fence of a host that has just been switched off.

**What stays.** A host that answers nobody looks the same with and without power, so there the flag was still the operator's word. [A fence agent](../fencing.md) now checks it.

**Cost.** A command with `--fenced` takes two seconds longer. A machine that has rebooted and runs no agent cannot be fenced: its agent must be started, or its power cut.

**Tests.** `TestNoHostIsFencedWhileItsKernelAnswers`. Several tests fenced a host whose processes they had killed, while the lab's kernel went on answering for it. They now silence that host as well, and assert what they did.
