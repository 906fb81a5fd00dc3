# Bug 2120: a domain that was undefined and then destroyed boots again

**State:** fixed, unless the undefine goes round the door, or the domain moves or its host reboots before Ferry sees its end.

**How it showed.** Bug 1215 left this case, and an independent review of the known bugs ranked it among the worst. After `virsh undefine` and `virsh destroy`, `ferry vm start` booted the ledger's copy.
In the other order, it refused.

**The cause.** A running domain that is undefined becomes transient, and the end of a transient domain is no deletion.

**The fix.** The door notes whether a domain's last change was an undefine, and the hook forgets that at the next start. Such a domain counts as deleted once it ends, unless Ferry has ended it.

Counting every undefine was considered. But older managers undefine a domain for a block copy, and go on using it. Their next change tells them apart.
The first version also counted an undefine with `--keep-nvram` or `--keep-tpm`, and refused the boot in a test of the move hook. Whoever keeps those means to boot the domain again.

**The cost.** A domain that was undefined only to make it transient needs `--new-disk` once, if it ends by itself with no change in between.

**Test.** `TestNoDomainOutlastsAConfirmedDestroyOrDeletion`.
