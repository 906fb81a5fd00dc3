# Snapshots and checkpoints follow their domain

libvirt's records of both are a part of a domain's `Origin`, so they travel on every path that carries a definition. A source hides its snapshots from libvirt for one call, and a file of Ferry's holds them meanwhile.

## The problem

One incremental backup, or one snapshot, kept a whole rack from being drained, even with `--if-stuck restart`. An independent review showed it (bug 1237).
The contents are in the images: a qcow2 file has its internal snapshots, and QEMU stores a checkpoint's bitmap there as it lets go of the disk. Only libvirt's XML stayed behind.

`virsh migrate` moves a domain with checkpoints, and drops their records. It refuses one with snapshots: `qemuMigrationSrcIsAllowed` counts them before any other check, in libvirt 9.0 and 11.3 alike. Only the phase Begin makes that check.

## Getting past Begin

| Option | Verdict |
| --- | --- |
| Delete the records for the whole move, and define them again afterwards, as managers do. | Considered. `virsh snapshot-list` would be empty for minutes. |
| Skip Begin, and write its cookie by hand. | Considered. Nothing is ever deleted, but Ferry would have to repeat each of libvirt's checks, and one that it missed, such as that for a transient disk, loses data. |
| Hide them for Begin alone. | Chosen. Ferry ends Begin's job anyway, [so that libvirt forgets that the guest runs](bugs/bug-270-a-suspend-just-before-the-pause.md). For such a domain it does so at once, and puts the records back. |

The keeper first writes the records to `/var/lib/libvirt/ferry-records/`, durably. Whoever finds that file gives them to libvirt: the keeper, its successor, or the agent after a power cut.
While it exists, the door holds back every call that reads or changes the records, and Ferry's own readers take the file's word.

The cost is that a dry run cannot make libvirt's trial of such a domain, since it may change nothing. It looks for block jobs itself.

## The destination

It vets each definition in a snapshot as it does a persistent one, and each file that the record names, because a revert boots the former and a deletion removes the latter.
A checkpoint travels without its definition. libvirt never uses that, it is nearly all of the record, and merely parsing it would run the emulator that it names.

A persistent domain gets its records with its definition, before QEMU starts. So they are durable before the commit, and a libvirt that cannot read them refuses the move.
A transient domain has no place for them until its job has ended, so they wait in the same kind of file. To learn beforehand that libvirt will take them, the destination defines the domain for a moment.

Whatever records the destination had are deleted, and so are files that a power cut has left, which libvirtd's next start would have read. An abort puts back those of a definition that the host had of its own.

An agent of 0.2.0 would drop the records in silence. A feature of the stream's format would have covered only live moves. So the `Origin` names a file that cannot exist, which every path of such an agent refuses, and quotes.

## What does not follow

A snapshot may need a file on the host's own drive that is none of the domain's present images: its saved memory, or an overlay of another branch. A live move and a move with local disks refuse that, and name the file.
An internal snapshot also has a part in the UEFI variables, if those are qcow2. A live move with shared disks carries only their present values, so it refuses that too. That is from libvirt's source, and was not tried.
The ledger's copy of such a domain leaves all records out and counts them as a loss, as it does if the host's own rules would refuse them. So an old snapshot never keeps a dead host's domain down: `--lose-state` boots it.

## Reverting, and the rule for boots

A revert starts a new QEMU from the snapshot's definition, so [the rule](one-rule-for-boots.md) judges it like any boot, and the new host knows the domain's former images from the offer.
An internal snapshot of the present image passes. One below a later overlay is refused, as on the old host, and libvirt has ended the guest by then.
A snapshot's definition gets the new host's address for its console, but keeps its pinned CPUs, and the move hook does not edit it.
The old host has no record once it has given up the definition, and until then its marker keeps a revert from booting anything.

## A wrong guess

A revert failed in the test of backups, and the move looked guilty. QEMU reverts no image that has a bitmap, on any host.

**Tests.** `TestAChainOfBackupsGoesOnAfterEveryKindOfMove`, `TestSnapshotsFollowTheirDomainWhateverIsKilled` and `TestSnapshotsThatCannotFollowAreNamedAndNeverKeepADomainDown`.
