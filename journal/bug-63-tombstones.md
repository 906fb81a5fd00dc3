# Bug 63: tombstones are never removed

**State.** Fixed in part.

## How it showed

With two million deleted VMs, a list of the ledger failed at its limit of a minute. A backup, a controller and a reflector all need that list.

## The cause

Nothing deletes a tombstone. And etcd counted all the remaining keys for each page of a list, which took quadratic time.

## The fix

A list no longer counts, so its time grows only with the number of records. Two million were read in 6.9 s (one run, on a busy machine). That costs nothing.

## What is left

Each deleted VM still stays in the store, in every reflector and in every endpoint's table, so the limit is only further away. The fix to try is one floor for the sequences of all
new VMs, and dropping the tombstones below it once every endpoint has confirmed them and no backup that may be restored is older. It was not attempted.

## Tests

`TestTheLedgerCanBeReadAfterYearsOfDeletions -deletions 2000000` shows the first part; at its default size it only checks that every page is read.
`TestTombstonesDoNotStayForEver` is expected to fail.
