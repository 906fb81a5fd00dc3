# Bug 510: Ferry deletes a running guest's only disk

Fixed. An independent review of local disks found it.

After a host's loss, an operator gave a spare the disk's path with `ln`, and booted it with `--new-disk`. Within 30 s both names were gone.
A moving domain's copy has both names, so `relabel` took the real name from any such file whose label was not live. `DeleteSpare` then removed the other.

Ferry now takes a real name away only where it may have given one: from a domain's files, before their label has become `spare` or `abandoned`.
An operator's link keeps the file, and a move that needs its path is refused. Nor is a hidden copy deleted or refilled while it has QEMU's locks, unless it has another name.

The first plan was to refuse the boot of a file with both names. But `--new-disk` has by then made the spare useless in the ledger, so the refusal would have cost the only copy too.

`TestASpareThatAnOperatorHasLinkedKeepsThatName` and `TestASpareThatAVMHasOpenIsNeitherDeletedNorOverwritten` show it.
Both failed without the fix, and have passed twice with it.
