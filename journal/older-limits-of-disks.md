# Older limits of disks

A review of Ferry's stated limits listed these. Each was examined by reading, and no fix was built. No independent review has yet checked the arguments.

| Entry | What happens | Why it stays |
| --- | --- | --- |
| K6 | An overlay that belongs to no VM loses its base when that disk moves. | A base does not name its overlays, which may be in any directory or on another machine. A search of `guest-dirs` would find only some, and a forgotten overlay would then keep a VM from being drained. The move keeps the bytes, and a return brings them back. |
| K7 | A stopped VM boots a disk that was overwritten in place, or rolled back after a crash. | An overwrite looks like an offline edit, which is ordinary work. After a crash, only a record elsewhere of each flush would show how far the disk had come. A block device, or storage without attributes, has no place for a mark outside the guest's own bytes. |
| K8 | Another program or cluster writes a VM's disk. | Locks bind only those who take them. Persistent reservations would bind everybody, but only on SCSI and NVMe devices. Refusing to move a guest that runs on NFS 3 would not remove a second writer, and would stop drains. |
| K14, K45, and [the rest of 512](bugs/bug-512-a-command-before-the-first-run.md) | A VM whose destination dies just after the commit waits for an operator. With a local disk it may lose its memory. | The label must be durable before the guest's first instruction, so a death between the two looks like one just after. Resuming the old memory could then undo answers that clients have had. |
| [The rest of 19](bugs/bug-19-a-domains-disks.md) | An image is replaced after Ferry's last look. | Only descriptors in place of paths would close that. libvirt takes those only for a disk that the definition declares so, and a running QEMU has its paths already. |
| [The rest of 641](bugs/bug-641-an-unsaved-edit.md) | An edit is lost with its host. | libvirt confirms an edit once its own file has it. If the power fails then, nothing outside the host has changed. Only barring edits, or keeping libvirt's definitions on shared storage, would close that. |

Three things are left to try.

- For K14 and 512: once the destination is back, compare both copies of the disk. If they are equal, `ferry recover --resume` could be allowed, as it is for a shared disk. That needs a new way back from the label `arrived`.
- For 641: write the digest of a domain's edits even if the domain has no image log.
- For K7: mark a running guest's disk at intervals, which would bound how large a rollback can go unnoticed.
