# Bug 381: a source that flaps is never emptied

**Fixed.** If a source loses its destination while it is failing itself, the next attempt goes to the same destination, and adds to the memory that is kept there.

An independent review cut a source off for 2 s in every 6, while its VM needed 5.4 s to copy. The source reported each time that it had lost its destination, so the controller tried another,
and each attempt began from nothing. Eight attempts moved nothing in 60 s. With the fix, the same run drained in 18 s, in three attempts, and sent 265 MiB for a VM of 256 MiB.

Always returning to the spare was only considered: a destination that fails late would get every attempt. For the same reason, the excuse ends once four times the VM's memory has been sent under it.
