# The leads of the reviews of domains and tools

Two independent reviews of 8d6a4501 listed leads that they had no time for. Each trial below is one run in a lab, with QEMU 7.2.

## Reproduced and fixed

| Lead | Bug |
| --- | --- |
| A restart after a restore clears the warning about a backup's definition. | [782](bug-782-a-restart-hides-a-restore.md) |
| A `prepare` that exits with 255 is retried until the deadline. | [783](bug-783-a-hook-exits-with-255.md) |
| A move reorders mixed text in `<metadata>`. | [784](bug-784-reordered-metadata.md) |

## Reproduced, and open

None loses a VM or its data. Only the dropped comments, [bug 854](bug-854-comments-in-metadata.md), have a marked test.

| Lead | What the trial showed | A fix to try |
| --- | --- | --- |
| A `check` that exits with 75 refuses the whole job. | It did so in the plan of a move to one host, and nothing was changed. | Repeat such a check within the plan's 15 s. |
| `leave` has an empty `FERRY_MOVE`. | That is so after `ferry vm start --at`. | Keep the boot's ID where the old host can read it. |
| A move drops comments in `<metadata>`. | It did. | Keep them as tokens. |
| A restore undoes a host's later growth. | The host had its old memory, and its agent was unhealthy. A cordon and an uncordon cured both. | Take the host's shape from the controllers' backups. |
| A former member rejoins with an old `members.json`. | An absent address was written into that file. Beside serving members, the member corrected the file. When all restarted, the store waited for that address, and advised `ferry store begin`. | Date the file, and ignore one that is older than the best disk. |

## Ruled out

| Lead | Why |
| --- | --- |
| A slow `check` is aborted as "ran at only 0MB/s". | A move whose check took 25 s committed in its first attempt. |
| `host remove` misses a stopped VM's disk that is being copied there. | It does, with no harm: the drain said that the domain had not moved, and it started on its source. |
| A large domain is aborted for ever if its destination cannot keep a spare. | By reading: [bug 555](bug-555-a-local-pass-taken-for-a-slow-link.md) removed the abort. |
| `blockcopy --shallow` kills the arriving QEMU. | By reading: this is bug 512, and `test/libvirtanycommand_test.go` has that command. |
| A repeated evacuation boots VMs that were stopped since. | By reading: a stop now strikes its VM from each evacuation. Bug 782 was a way round that. |
| Events omit labels. | This is [bug 566](bug-566-events-leave-out-maps.md). |

## Not tried

Both were seen in an upgrade from 85a756e2.

- `vm create --require` is accepted beside agents that are too old for it. By reading, only `vm policy` has the check, and no agent of 8d6a4501 is too old.
- Upgraded hosts went on probation in busy runs.
