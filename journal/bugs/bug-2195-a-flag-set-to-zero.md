# Bug 2195: a repeat that sets a flag to zero is taken for one that leaves it out

**Open.** An independent review of the fix of [bug 2015](bug-2015-a-repeat-drops-flags.md) found it.

**How it shows.** A drain has `--bandwidth 2Mbit --partial`. A repeat of its id with `--bandwidth 0` or `--partial=false` exits 0, and the job keeps both.

**Cause.** A job's repeat may leave flags out, and in its order a zero cannot be told from a field that is left out.

**Left to try.** Have the command compare the flags that were typed with the job's order.
