# Bug 908: VMs with large specs cannot be deleted together

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** Deleting eight VMs with specs of 600 KiB exited 1.

**Cause.** A hundred deletions shared a write, whatever their size.

**Fix.** Their size limits a write too.

**Test.** `TestVMsWithLargeSpecsCanBeDeletedTogether` failed without the fix, and passed 20 runs under load.
