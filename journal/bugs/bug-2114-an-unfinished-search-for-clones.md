# Bug 2114: a search for linked clones takes unread files for none

**Found by** an independent ranking of the known bugs. It is what the fix of bug K6 had left.

**How it would have shown.** A drain took a base from under a clone that belonged to no VM, if `guest-dirs` took over 3 s to search and the clone was newer than the host's list. A directory that answered with errors counted as empty.

**Fix.** The list now names every file. A search that goes by it reads the directories again, and opens each file that it lacks. An error other than a missing or forbidden directory keeps the disk, and names the directory.
Refusing whenever time runs out was rejected, since a large share would then keep every stopped VM for good. So would refusing what root may not read, such as `lost+found` on a share that squashes root.

**Cost.** Only a host whose search takes over 3 s pays: up to 4 s more for each search, and the memory for its files' names.

**What is left.** The list alone counts if the names take over 4 s to read. It also hides, for up to an hour, a listed file that has been rebased or overwritten.

**Tests.** `TestAListOfOverlaysHidesNoNewerOne` and `TestADirectoryThatCannotBeReadMayHoldAnOverlay`.
