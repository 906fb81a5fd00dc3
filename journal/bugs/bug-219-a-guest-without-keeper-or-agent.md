# Bug 219: a guest with neither keeper nor agent stalls

**State:** fixed. One supervisor on each host starts a keeper for any copy that has none.

**How it showed.** An independent review killed the agent of a guest that was in no move, and 5 s later its keeper. The guest was the audit's, whose answers each need a write to its disk.

| Build | With no agent, from 3 s after the keeper's death | Once the agent was back |
| --- | --- | --- |
| 85a756e2 | The network and the disk worked. | The same. |
| With the state file | The network worked, and no write ended in 8 s. | Both worked, and no confirmed write was missing. |

Each row is one run. A guest whose keeper and agent were killed in its pause stayed paused until the agent was back. Under 85a756e2 such a guest died.

**Cause.** Only an agent started a keeper. [Bug 14's second fix](bug-14-keeper-kills-vm.md) removed the deputies that did so without one, and their test `TestAGuestOutlivesItsKeepersWhileItHasNoAgent`.
A keeper serves its guest's disk during a move, and between moves it makes QEMU's discards, writes of zeros and reads of partly written blocks.

**A wrong guess.** We expected every guest to stall. One that was in no move, and only read and wrote whole blocks, went on.

**The options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Make the guest need no keeper | QEMU could make its own disk calls between moves, but not in one. And only a process can resume a guest that is paused. |
| A deputy for each keeper whose agent has hung up | It costs a process for each VM at each restart of the agent. It misses a frozen agent, and a keeper that dies together with its agent. |
| A systemd service for each keeper, with `Restart=` | Labs and containers have no systemd, so the fault tests would not cover it. |
| **One supervisor for the host** | It is there before any fault, costs a launch nothing, and holds no descriptor or gate. Its death harms no guest. |

**The fix** is in `vm/keeper/supervisor.go`. The supervisor waits for the end of the process that has locked each state file. It gives the agent 50 ms, and then starts a keeper as an agent would.
The lock became a POSIX lock, because the kernel names the holder of one. The agent restarts a supervisor that dies, and a new agent's supervisor ends the last, so an upgrade replaces it.

Two processes can now start a keeper, which is what made bug 14's standing deputy unsafe. The lock admits only one keeper, and an agent that comes second joins it.
Such a keeper does not count that agent as a new one. By reading our first draft: if the keeper had raised the number and died before its greeting, the agent would have taken a running guest for gone.

**What is left.** A guest still waits if its keeper dies while the agent and the supervisor are both down. Only SIGKILL ends a supervisor.

**Tests.** `TestAGuestsDiskWorksWhileItHasNeitherKeeperNorAgent` lost its mark. `supervisor_test.go` covers a pause, a stall, a released copy, a frozen agent and random kills.
The audit's story `guests-keepers-in-moves` again kills two keepers under a dead agent.
