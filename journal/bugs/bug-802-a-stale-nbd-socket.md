# Bug 802: after a power cut in its move, a domain with a local disk cannot move

Fixed. An independent review of the promises found it. Commit 8d6a4501 has it too.

**How it showed.** The source lost power during the copy, and the domain booted with the same libvirt id. Every later attempt failed with "NBD server not running".

**Cause.** The write log took the file `ferry.sock` in the domain's directory for a running server, and told QEMU to stop that. The file outlives a power cut.
Had an operator's pull backup been using QEMU's one server, Ferry would have stopped it.

**Fix.** `findServer` asks the kernel whether a socket is bound to the file. It dials with a datagram socket, which gets `EPROTOTYPE` from a live server and `ECONNREFUSED` from a dead one.
QEMU replaces the dead file when it next listens there.

Two other fixes were only considered. Ignoring QEMU's error would still stop a backup. A real connection just before `nbd-server-stop` could crash a QEMU that has CVE-2024-7409.

**Cost.** A few system calls for each move.

**Test.** `TestALogStopsOnlyItsOwnServerOfQEMU` failed without the fix, and passed 20 times under load with it.
