# Events

One interceptor records every command that is not declared to only read, and the code that follows a move records its notice and outcome.
Each first stores a draft in the ledger, so that the next leader can finish the record.

## The problem

A cordon, a change of policy or a deletion left no trace, and tenants could not be told of their moves. The history had only jobs.

## Where a command is recorded

| Option | Verdict |
| --- | --- |
| Each handler appends its own event | Considered. A new call can forget to, which is how the gap arose. |
| Derive events from the ledger's changes | Considered. A record does not say who changed it, and discarding a copy changes no record. |
| Put the event in the same write as the change | Considered. Calls make no write, one or many, and jobs are written from a queue. |
| An interceptor appends after the call | Considered. A leader that dies between the change and the event leaves a change without an author. |
| **An interceptor stores a draft before the call, and replaces it by the event** | Chosen. It costs two more writes for each command. |

The interceptor describes a request by its fields, so a new call or field is recorded with no new code. A table only supplies a plainer name.

## A notice comes before its move

The source is told nothing until the ledger has the notice. Deriving notices from the ledger's open moves would have cost no wait, but a
small VM can have moved before such a notice is written, and a prepared move opens hours before it pauses its VM. Notices that are due
together share one write.

## The bound

Event number n is stored in slot n modulo 50,000. Nothing is pruned, so no pruning can fall behind, and a new leader reads only the head and
the drafts. A restored store gives out numbers again, so an id also names the store's incarnation. Without that, a receiver that drops
duplicates would drop new events.

## Webhooks

A webhook is a reader with a cursor in the ledger, and so cannot hold anything up. Its URL is a setting of the controller, and not a record:
URLs often hold a secret, and every host can read the ledger.
