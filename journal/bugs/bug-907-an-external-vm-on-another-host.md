# Bug 907: an external VM is said to be created on another host

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** `vm create` of an external VM exited 0 for another `--at`, and changed nothing.

**Cause.** The host was not compared.

**Fix.** It is compared, for external VMs.

**Test.** `TestAnExternalVMIsNotSaidToBeCreatedOnAnotherHost` failed without the fix, and passed 20 runs under load.
