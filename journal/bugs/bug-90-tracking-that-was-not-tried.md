# Bug 90: `ferry doctor` passes a host that cannot find written pages

**State:** fixed.

**How it showed.** An independent audit had a seccomp filter refuse the ioctl `PAGEMAP_SCAN`. No VM that Ferry has booted can leave such a host, but `ferry doctor` said "ok" of its write tracking, and exited 0 (P107).

**The cause.** The check only asked the kernel for its userfaultfd's features.

**The fix.** The doctor also protects a page of its own, writes it, and must find it written. It cost nothing.
An agent still starts on such a host, so that an upgrade leaves no running VM without one.

An independent review read the fix, ran its test with and without root, and found nothing.

**The test:** `TestAHostThatCannotScanForWrittenPagesFails`.
