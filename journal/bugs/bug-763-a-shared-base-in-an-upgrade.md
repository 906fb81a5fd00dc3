# Bug 763: an overlay on a shared base cannot leave an older host

Fixed. An independent review of local disks found it. [The fix of bug 503](bug-503-a-replaced-base.md) had caused it.

**How it showed.** A guest's local overlay had a base on shared storage, and its host ran 8d6a4501. The dry run passed, and the drain repeated the copy until its deadline.

**Cause.** That agent lists only the local backing files. The destination took the list for complete, and refused a disk that had more.

**Fix.** Accepting the other bases by name would bring bug 504 back, and refusing them early would still stop the drain. But the older host does identify them, in other messages.

- A running guest's keeper describes every backing file in the disk's identity. `Adopt` notes which layers it could not prove, and the staged copy compares those before each pause.
- For a stopped guest, the controller passes on the fingerprints from `InspectDisk`.

**Cost.** One more call for each copy of a stopped guest. A fingerprint is a file's handle on NFS, but only its inode's number on other shares, so there the proof is weaker than an upgraded source's.

**Test.** `TestTheSharedBaseOfAGuestsLocalDiskIsProvedIfItsSourceOmitsIt`, which cannot be built without the fix. The review's drains and returns from a real agent of 8d6a4501 passed once, running and stopped.
