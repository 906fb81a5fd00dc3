# Local disks

A durable label beside each copy of a local disk says which copy is true. The labels alone decide, and the ledger follows them, so no restore of the store can
make an old copy bootable.

## The problem

Once a disk is copied, two files claim to be the VM's. Booting the wrong one silently undoes a tenant's flushed writes, and deleting the wrong one destroys them.
The ledger cannot choose: it is written after a handover, and it can be restored from any backup.

## The rule

| Option | Verdict |
| --- | --- |
| The ledger names the true copy. | Considered. A restore names the source again. |
| The destination's label is `live` from the commit, and may boot if the ledger names its host. | The first design, and now the exploration's case "an arrived copy boots". An operator gives up the silent destination's writes, the source runs on, and a restore names the destination. Both are `live`, and the stale one boots. |
| **The destination is `arrived` until it has seen the source's `spare`.** It may go on running, but may not boot or move on. | Chosen. At most one label is `live`, whatever the ledger says. It costs one more label write, outside any pause. |
| A destination may undo its label if its guest never ran. | Considered. The source may have seen that label and become a spare, which would leave two spares. `Arrive` is never undone. A guest that dies between the label and its resume therefore boots again, and loses its memory. |

Every attempt takes a new epoch, which the source makes durable before it offers the disk. Without that, a late offer from an earlier attempt overwrites the `spare`
label that is the source's only proof, and the two hosts can never settle.

The rule has one limit. If an operator gives up the writes of *both* hosts of one move, each in turn, both copies are `live` and the ledger chooses.

## The exploration

The handover's exploration has drives whose contents outlive a power cut. In every state, a copy that may boot must hold every flushed write, and some copy that may not
be deleted must hold them durably. That check never reads the ledger, so it covers every command and every restore.

| VM | Bounds | States |
| --- | --- | --- |
| running | two moves and one fault, with restores | 371,504 |
| running | one move and two faults, with deaths of copies | 352,790 |
| running | one move, one retried pause and one fault (`-deep`) | 984,979 |
| running | one move and three faults, with restores (`-deep`) | 4,283,387 |
| stopped, on three hosts | three moves and one fault | 89,249 |
| stopped | two moves and two faults | 26,292 |

Twenty-six variants each take one step out of the rule, and the exploration fails for each. Two of them passed at first, which showed that the model's
power cut had forgotten to touch the drive.

A search of one move under three faults fails on routes, with a disk or without one (after 1.6 million states). The store restarts, and the destination claims the VM at sequence 1004 and loses power.
The store is then restored, and the source, which an operator recovers, claims it at 1003. That is real, and no rule of the handover can avoid it: a source cannot know how many restores its destination saw.
It runs no second copy. The dead host's route wins until the controller outbids it, which `ferry recover` waits for. The bound `outbids` puts that repair into the model.

## Power cuts

| Option | Verdict |
| --- | --- |
| Kill the processes. | What the lab did. The page cache keeps every write. |
| ext4's shutdown ioctl | Considered. It keeps every `O_DIRECT` write, and guests' disks use those. |
| **ext4 on a loop device, on a file that a FUSE server plays** | Chosen. The server writes through, and remembers how to undo each block until the next flush. |

The server is a process of its own, in a mount namespace that lacks its drive's mount. A process that both served the drive and used it could not be killed, since its dying threads
would wait for each other. The FUSE mount has no path, and the loop device clears itself, so a killed lab leaves nothing.

The drive tears writes at 4 KiB and not at 512 bytes, because ext4's superblock spans two sectors. Scenarios get drives only if they ask, or have a local disk, so that other scenarios
need no FUSE. The drives found [bug 255](bugs/bug-255-removed-notes-come-back.md).

## The copy

| Option | Verdict |
| --- | --- |
| QEMU's NBD export, a dirty bitmap and a mirror job, into a storage daemon | Considered. It would serve running domains too. But a stalled mirror stops the guest's writes, and a forced cancel can crash QEMU. |
| **The image's file, byte for byte, through the copy engine** | Chosen. It needs no other program and guesses no format, and qcow2's tables stay valid on both hosts. |

A keeper already serves its guest's writes during a move, so it only has to log them. The guest never waits for the destination. A write is logged after it has ended, and each reading of the
log is numbered, so a replaced keeper or a lost answer ends the move. The first pass runs before the keeper takes over, and a second pass of hashes finds what changed meanwhile.
A domain's writes pass no keeper, and are [logged by its QEMU](local-disks-of-domains.md).

A copy has its real name only while its label is `live`. The source hides its file *before* it writes `leaving`: in the other order, a power cut between the two lets libvirt's autostart boot the file.

`TestNoPowerCutLosesAFlushedWriteOrBootsAStaleCopy` made 1,000 cuts at drawn requests to the drives (`-cuts 1000 -seed 2`). The disks moved in 562 rounds, and no write was lost.
The same test fails without any one sync, which the compiler takes out. The exception is a pair, a copy's `fsync` and its directory's: on ext4 either commits the whole journal, so removing
just the first went unnoticed for 1,000 cuts.

The first drain under a power cut ended as "drained" within 0.4 s and moved nothing, because its only destination was silent. A drain now waits for such a host once a copy has begun.

On three busy cores, the guests of `scenarios/local-disks.yaml` broke their silence: 1.3 s at worst, against 0.6 s with shared disks. Writing each long run through
and turning read-ahead off made no difference there. Both stay, since they bound what a copy queues in front of a guest's requests.
