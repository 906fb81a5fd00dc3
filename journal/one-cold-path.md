# One cold path

## The problem

An independent review of the design found the disorder in the *cold path*, which boots, restarts, evacuates and reassigns VMs. It had 9% of the source and 28 of 89 known issues.
Bugs 540, 885, 973, 978 and 1041 were each a mark or a reservation that another operation had missed. A goal had no kind, a task's progress was a sentence,
`jobs` and `power` each asked hosts in their own way, and `Inventory` had 209 methods.

## Transcripts came first

`power/testdata` has the calls and the answers of stop, start, reboot, restart, reassignment, evacuation and take-back, for guests and domains, with and without local disks.
A real controller plays them against modelled agents. No move below changed an answer, or the order of any call that changes a host.

The first version used the real store and the real clock. On an overloaded machine 5 of about 200 transcripts differed, because real timeouts fired. On `synctest`'s clock the same files come out.

## The moves

| Move | What it replaced |
| --- | --- |
| `work` | Six maps. A claim carries the room that it keeps, so both end together. The table is indexed by kind, because each poll reads one kind. |
| `Goal.Kind` | Five flags and a test of `Job`. The ledger still has the flags. A reassignment is no goal any more. |
| `owner` | Steps 1 to 3, which `diskmove` had reached through a pursuit that it did not need. |
| `preflight` | Two ways to ask a destination. Admission now also refuses a transient TPM, as the restart did later. |
| `disksurvey` | The census of labels. It could not go into `owner`, as was planned: `owner` needs the term, the term has the jobs, and `jobs` imports `diskmove`. |
| `power/domains`, and `machine` | Tests for libvirt in each step of a boot. |
| `Task.Method` | The comparisons of sentences, and four maps of `Job`. The maps became one, and not fields of a task, since a shut-off domain has no task until it is known to have local disks. |
| The inventory's parts | `Inventory` has 51 methods. Its twelve parts have their own fields, and share its lock, because a VM's state must be of one instant. |

No stored format changed. A job's record therefore still shows a milestone only by its sentence, which `Restore` decodes in one place.

## Calls that only ask

These are the transcripts' counts for one drain that restarts one VM, admission included.

| VM | Before | After |
| --- | --- | --- |
| A guest | 16 | 14 |
| A guest with a local disk | 25 | 22 |
| A domain | 20 | 16 |
| A domain with a local disk | 32 | 29 |

The savings: a VM that can move nowhere is offered to no host, a definition and its obstacle come in one answer, and a restart goes by its job's measure of the disks.

Skipping a `NoteDefinitionSaved` whose version the host had been told was tried, and dropped. The agent gives up an old image log on that call, whatever the version.
The rest repeat on purpose: at admission, before the shutdown, after it, and under the hold. Between any two of those, an operator can edit the domain.

## What still reads text

- `trace.Report`'s `AbortedFor...` and `AbortedAs...`, and `Attempt.NotIdentical`. Those errors cross both keepers' protocols as text, and running keepers and 0.2.0's agents would still need the words.
- `ledger.DeniedAsDeleted`, and the keeper's `reply.err`, for the same reason. Each goes by a constant that both ends share.
- libvirt's hook errors and TLS alerts, which have no type.
- The command's summary of a job, which picks its wording by the API's constant reasons.
