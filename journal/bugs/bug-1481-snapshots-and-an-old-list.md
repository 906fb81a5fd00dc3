# Bug 1481: a saved definition goes by an old list of what domains may use

**State:** fixed. No release has it.

An independent review found it. A host leaves out of the ledger's copy the snapshots that another host would refuse, and did not save the copy again after `ferry allow`.
If the host then died, an evacuation lost the records although they were allowed. After a removal, no flag booted the domain.

**Fix.** A host that has a domain with snapshots reads the list every 5 s, and offers the definition again if it differs.

**What is left.** A host that dies within those seconds, or before the change, keeps the old verdict. After a removal, allow the entry again.
Keeping all records in the copy, for the booting host to drop under `--lose-state`, would close that, and was not built.

**Test.** `TestAnEvacuationGoesByTheListAsItIsNow`.
