# Bug 35: a viewer or a host can exhaust the control plane

**State.** Fixed in part.

## How it showed

- A viewer's dry run that repeated two racks' names held the leader's lock for 15 s, and the time grew with the square of its size.
- A viewer named one document 512 times in each of 16 reads, and a member took 1.7 GiB.
- One host, within its quota, added a megabyte of history a second. Two could fill the store in about an hour, and it then refused their revocation.

## The cause

Lists had no bound, and history was dropped only by its age.

## The fix

- An order's repeated names are dropped first, and the rest must exist. Looking up groups is no longer quadratic.
- A viewer may read one record in a call, and make one list at a time, at each member.
- The store drops older history whenever its database has grown by 256 MiB, so history cannot fill it.

## What it cost

Under heavy writes the store keeps minutes of history and not an hour, so a mirror that has been away for that long lists the ledger again.

## What is left

A store whose records themselves reach 8 GiB still refuses every write, revocations too, until all its members are restarted. Only operators and controllers can add that many.
The fix to try is to compact, defragment each member in turn, and clear etcd's alarm. The public API's other lists are bounded only by the size of a request, and have not been fuzzed.

## Tests

`TestAViewersDryRunHoldsUpNoOtherCall`, `TestAViewerCannotFillAMembersMemory` and `TestOneHostCannotFillTheStore`. The last used to extrapolate a rate over two hours, which
says nothing of a store that drops history by size. It now lowers the step, writes over twenty steps of history, and measures the database.
`TestAFullDatabaseRecoversByItself` is expected to fail.

An independent review took out the trimming of history and the bound on a viewer's reads, and saw their tests fail.
