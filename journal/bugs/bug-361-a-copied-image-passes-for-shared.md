# Bug 361: a copy of a template passes for a shared disk, and can boot when stale

**State:** fixed. An independent review found it, and it was never in a release.

**Cause.** An extended attribute says that two hosts have used a file on a local file system. `cp -a` carries that to every clone.

**Fix.** The attribute names the handle of its file, and a disk that has a label never counts as shared.

**Test.** `TestACopyOfAnImageThatHostsShareIsNotShared`.
