# K20: a rollout finds nothing old, while VMs run old libraries

Fixed. An independent review of the stated limits listed it.

**Cause.** An agent compared only QEMU's program with the one on disk.

**Fix.** It also compares the libraries, with the code by which a keeper already did so for a prepared copy. It reads each QEMU's maps once, since that can hold up page faults.

**Cost.** One `stat` for each library of each QEMU, in each status. A module that QEMU loads later is compared only by the next agent.

**Test.** `TestAProgramCountsAsReplacedIfOneOfItsLibrariesIs`.
