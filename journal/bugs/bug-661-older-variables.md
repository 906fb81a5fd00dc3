# Bug 661: a transient domain boots with older UEFI variables

**Found by** an independent review of libvirt's connector.

**How it showed.** `ferry vm start` booted a transient domain's base image although a new overlay lay beside it, or overwrote newer UEFI variables.

**Cause.** The fix of [bug 321](bug-321-an-unseen-snapshot.md) had already closed the first half. The variables came from the ledger's copy, which lacks the last seconds before the domain's end.

**Fix.** That of [bug 660](bug-660-an-older-tpm.md). Leaving existing files alone would have served only a boot on the same host.

**Cost.** None besides.

**Test.** `TestATransientDomainBootsWithItsLatestVariablesAndImage` covers both halves. Only the variables were wrong without this fix.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
