# Bug 810: a stop loses a transient domain's definition

**Fixed.** An independent review of the fixes to disks and domains found it. `ferry vm stop` came 3 s after the adoption of a transient domain with a local base image of 40 GiB. It exited 0, and nothing could start the domain again. 8d6a4501 refused that stop.

**Cause.** Bug 761's fix gave the last save 5 s, and ignored its failure. A host reads the base images when it first describes a domain.

**Fix.** While the ledger has no definition, the stop waits up to two minutes for one, and is refused if none comes. The first try refused only at that limit. The review's script then still lost the definition, after 115 s.

**Cost.** A persistent domain's stop can wait or be refused in the same way, just after its adoption. A host that refuses to describe a domain does not hold its stop up.

**Test.** `TestNoDomainIsStoppedBeforeItsHostHasOnceDescribedIt` failed without the fix. It covers the wait, and not the refusal.
