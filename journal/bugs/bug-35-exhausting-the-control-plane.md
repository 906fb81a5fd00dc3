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

An independent review found more:

- A thief who had filled that list could delete the record of his own revocation before the members read it. The store now lets nobody lower such a record.
- A viewer could send the controller 2,048 requests of 16 MiB at once, or have as many lists of the fleet made. A viewer now has 512 KiB a request, and 32 such calls at once.
- An operator's call with 900,000 names kept the leader busy for minutes. No list may now have more than 131,072 entries, and no change more than 4,096 virtual IPs.

It also made 27,000 random calls of the API, as a viewer and as an operator. None made the controller panic, or kept the next leader from serving.

A later review found two more:

- A viewer could watch the ledger from its first revision. etcd then reads all that history into memory, and takes no write meanwhile. With 200 MiB of history, 16 such watches took a member from 1 GB to 5 GB,
  and the slowest write from 12 ms to 127 ms (one run). No command watches the store, so a viewer no longer may (`TestAViewerCannotHoldUpWritesByWatchingFromThePast`).
- Anybody without a certificate could ask to join thousands of times at once. Each try read the store with the controller's certificate, which has no quota, on the connection that renews its lead.
  A controller now serves eight tries at once (`TestAStrangerCannotFloodTheStoreThroughAController`).

## What it cost

Under heavy writes the store keeps minutes of history and not an hour, so a mirror that has been away for that long lists the ledger again.

A revocation in a store whose reserve is full too has no event, only a line in the controller's log. A member of an older release does not read the new records, and needs none unless the list is full.

An operator can still fill the store or keep the leader busy, as he can delete all that it holds.

## Tests

`TestAViewersDryRunHoldsUpNoOtherCall`, `TestAViewerCannotFillAMembersMemory` and `TestOneHostCannotFillTheStore`. The last used to extrapolate a rate over two hours, which
says nothing of a store that drops history by size. It now lowers the step, writes over twenty steps of history, and measures the database.
`TestAFullDatabaseRecoversByItself` now also requires the deletions, and an ordinary write after them. `TestAThiefCannotStopHisRevocationByPaddingTheRecords` has the padding.
`rules.TestWhoMayWriteTheRest`, `TestTheAPIRefusesARequestThatNoFleetNeeds` and `TestAViewerHasFewAnswersMadeAtOnce` have the review's cases.
`TestNoRequestStopsTheController -api-calls 150` makes the random calls.

An independent review took out the trimming of history and the bound on a viewer's reads, and saw their tests fail.

An independent review read the limits on joins and on viewers' watches, and found no fault in them.
