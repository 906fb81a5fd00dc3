# The leads of the reviews of domains and tools

Two independent reviews of 8d6a4501 listed leads that they had no time for. Each trial below is one run in a lab, with QEMU 7.2.

## Reproduced and fixed

| Lead | Bug |
| --- | --- |
| A restart after a restore clears the warning about a backup's definition. | [782](bugs/bug-782-a-restart-hides-a-restore.md) |
| A `prepare` that exits with 255 is retried until the deadline. | [783](bugs/bug-783-a-hook-exits-with-255.md) |
| A move reorders mixed text in `<metadata>`. | [784](bugs/bug-784-reordered-metadata.md) |
| A move drops comments in `<metadata>`. | [854](bugs/bug-854-comments-in-metadata.md) |
| A `check` that exits with 75 refuses the whole job, and `leave` has an empty `FERRY_MOVE`. | [940](bugs/bug-940-a-hook-that-says-try-again.md) and [941](bugs/bug-941-a-leave-without-an-id.md) |

## Reproduced, and fixed later

These became bugs [880](bugs/bug-880-a-restore-undoes-growth.md) and [881](bugs/bug-881-a-member-that-rejoins.md).

| Lead | What the trial showed | A fix to try |
| --- | --- | --- |
| A restore undoes a host's later growth. | The host had its old memory, and its agent was unhealthy. A cordon and an uncordon cured both. | Take the host's shape from the controllers' backups. |
| A former member rejoins with an old `members.json`. | An absent address was written into that file. Beside serving members, the member corrected the file. When all restarted, the store waited for that address, and advised `ferry store begin`. | Date the file, and ignore one that is older than the best disk. |

## Ruled out

| Lead | Why |
| --- | --- |
| A slow `check` is aborted as "ran at only 0MB/s". | A move whose check took 25 s committed in its first attempt. |
| `host remove` misses a stopped VM's disk that is being copied there. | It does, with no harm: the drain said that the domain had not moved, and it started on its source. |
| A large domain is aborted for ever if its destination cannot keep a spare. | By reading: [bug 555](bugs/bug-555-a-local-pass-taken-for-a-slow-link.md) removed the abort. |
| `blockcopy --shallow` kills the arriving QEMU. | By reading: this is bug 512, and `test/libvirtanycommand_test.go` has that command. |
| A repeated evacuation boots VMs that were stopped since. | By reading: a stop now strikes its VM from each evacuation. Bug 782 was a way round that. |
| Events omit labels. | This is [bug 566](bugs/bug-566-events-leave-out-maps.md). |
| A hook's exit code 255, which `ssh` gives for a passing failure, rules a host out. | That is the hook's contract, and [bug 783](bugs/bug-783-a-hook-exits-with-255.md) was the opposite. A Perl `die` or an `exit(-1)` gives 255 too. |
| `vm create --require` is accepted beside agents of 85a756e2, which are too old for it. | By reading: the check in `settings/policy.go` is for agents that report no software, and every agent since 8d6a4501 does. It still holds in an upgrade straight from 85a756e2. |
| Hosts went on probation in busy upgrades from 85a756e2. | By reading: `Tracker.NotePoll` pardons a restart only if the last agent noted its orderly stop, which 85a756e2 does not do and 8d6a4501 does. It was not played again. |
