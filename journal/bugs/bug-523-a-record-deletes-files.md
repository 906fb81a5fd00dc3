# Bug 523: `lab run --record` deletes the user's files

**Fixed.** An independent review of the clients found it. A run removed `clients`, `installs`, `parts` and `witness` in the directory that it was given.

**Cause.** Only the lab's own directory had a guard. Two benchmarks likewise removed any folder named `bench` there.

**Fix.** A run refuses a directory that has one of a record's names, unless a lab has made a record there and all of it still reads as one. A mark alone would not protect files that were added later.
A file that is added to a record's own `installs` or below its `witness` is still replaced with that record. Each benchmark now makes a directory of its own.

**Cost.** An old record is read before it is replaced.

**Test.** `TestARecordReplacesOnlyARecord`.
