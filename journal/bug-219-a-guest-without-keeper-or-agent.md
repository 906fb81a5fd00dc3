# Bug 219: a guest with neither keeper nor agent stalls

**State:** open. The guest loses no write, and goes on once an agent has started. systemd restarts an agent in 200 ms, so a long stall takes an agent that was stopped or cannot start.

**How it showed.** An independent review killed the agent of a guest that was in no move, and 5 s later its keeper. The guest was the audit's, whose answers each need a write to its disk.

| Build | With no agent, from 3 s after the keeper's death | Once the agent was back |
| --- | --- | --- |
| 85a756e2 | The network and the disk worked. | The same. |
| With the state file | The network worked, and no write ended in 8 s. | Both worked, and no confirmed write was missing. |

Each row is one run. A guest whose keeper and agent were killed in its pause stayed paused until the agent was back. Under 85a756e2 such a guest died.

**Cause.** Only an agent starts a keeper. [Bug 14's second fix](bug-14-keeper-kills-vm.md) removed the deputies that did so without one, and their test `TestAGuestOutlivesItsKeepersWhileItHasNoAgent`.
A keeper serves its guest's disk during a move, and between moves it makes QEMU's discards, writes of zeros and reads of partly written blocks.

**A wrong guess.** We expected every guest to stall. One that was in no move, and only read and wrote whole blocks, went on.

**Considered, and not tried.** A keeper could again start a deputy when its agent hangs up. The lock on the state file would now keep a deputy and an agent from both starting a keeper.

**Test.** `TestAGuestsDiskWorksWhileItHasNeitherKeeperNorAgent` shows the stall of a disk that the keeper serves, and is marked.
