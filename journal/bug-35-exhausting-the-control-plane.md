# Bug 35: a viewer or a host can exhaust the control plane

**State.** Fixed.

## How it showed

- A viewer's dry run that repeated two racks' names held the leader's lock for 15 s, and the time grew with the square of its size.
- A viewer named one document 512 times in each of 16 reads, and a member took 1.7 GiB.
- One host, within its quota, added a megabyte of history a second. Two could fill the store in about an hour, and it then refused their revocation.
- A store whose records reached 8 GiB refused every write until all its members were restarted.
- By reading, an operator could pad the list of revocations until no write could hold its old and its new value, and so never be revoked.

## The cause

Lists had no bound, and history was dropped only by its age. etcd's quota goes by a file that never shrinks, and its alarm stops every write.

## The fix

- An order's repeated names are dropped first, and the rest must exist. Looking up groups is no longer quadratic.
- A viewer may read one record in a call, and make one list at a time, at each member.
- The store drops older history whenever its database has grown by 256 MiB, so history cannot fill it.
- Ferry keeps the quota itself, by the bytes in use. A full store refuses new VMs and large writes. It has a further gigabyte for moves and
  events, so that VMs can be deleted, and it never refuses a deletion, a revocation or a controller's lead.
  It keeps a minute or two of history, so it goes on by itself that long after records have been deleted.
- Each revocation also has a small record of its own. The list of them all is bounded, and is left alone once it is full.

## What it cost

Under heavy writes the store keeps minutes of history and not an hour, so a mirror that has been away for that long lists the ledger again.

A revocation in a store whose reserve is full too has no event, only a line in the controller's log. A member of an older release does not read the new records, and needs none unless the list is full.

The public API's other lists are bounded only by the size of a request, and have not been fuzzed. An operator can still fill the store, as he can delete all that it holds.

## Tests

`TestAViewersDryRunHoldsUpNoOtherCall`, `TestAViewerCannotFillAMembersMemory` and `TestOneHostCannotFillTheStore`. The last used to extrapolate a rate over two hours, which
says nothing of a store that drops history by size. It now lowers the step, writes over twenty steps of history, and measures the database.
`TestAFullDatabaseRecoversByItself` now also requires the deletions, and an ordinary write after them. `TestAThiefCannotStopHisRevocationByPaddingTheRecords` has the padding.

An independent review took out the trimming of history and the bound on a viewer's reads, and saw their tests fail.
