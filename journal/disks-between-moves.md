# Disks between moves, and seven ways to lose one

QEMU uses a guest's image directly, and is switched to the keeper's NBD server with `blockdev-reopen` only while a move is open. A destination
opens the image just before the pause, and must prove that it is the source's. A guest waits out every error of its storage.

## The problem

An independent review broke the storage under Debian hosts with KVM and NFS, and found seven ways to ruin a disk. It also measured what
[serving the disk for life](disks.md) cost against QEMU's `cache=none`: 6,900 reads a second for 28,900, 40,000 local writes for 93,000, and a
sixth of the allocating writes. QEMU's NBD client has at most 16 requests outstanding, and we had turned the write cache off.

## The options

A read with `O_DIRECT` marks the guest's page as written when it begins, and not when its data lands. If a pass comes between the two, the
copies differ. `TestTrackingSeesAReadThatOutlastsAPass` shows that on the direct path, and shows that the keeper's path is free of it.

- **Switch for the move.** QEMU is direct, and each layer's file is replaced by NBD while a move is open. We chose this.
- **Bounce for life.** QEMU's `quorum` driver with one child reads into its own buffer and copies, so tracking sees every read and nothing
  is ever switched. It is nearly as fast as plain QEMU. But we know of no way to pass discards through it, and the pause would wait for the
  requests under way and for a qcow2 image's tables, as in QEMU's own migration. We measured it, and did not build a move on it.
- **Run the qcow2 driver in `qemu-storage-daemon` during a move.** No pause would ever touch the storage. But the guest's QEMU would have to open
  the image again afterwards, with the guest silent for several reads. We did not build it.

`BenchmarkDisk` (`make bench-disk`) ran one emulated guest under each, in turns of a second; it has since dropped the bouncing driver. These are four runs, on four cores of a very busy machine. The
emulator, and not the storage, limits every rate, and a share varies by about ten points between runs.

| Load | Plain QEMU, a second | Ferry, not moving | Bouncing for life | Ferry, moving or prepared | Longest gap in ms: usual | switching | switching back |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 KiB reads, depth 64, 2 ms storage | 6,343; 6,080; 4,815; 4,171 | 91, 98, 112, 119% | 93, 85, 108, 89% | 50, 39, 80, 80% | 20, 57, 9, 16 | 25, 77, 17, 21 | 36, 32, 22, 36 |
| 4 KiB local writes, depth 64 | 11,364; 8,861; 14,220; 8,369 | 108, 90, 94, 98% | 100, 93, 93, 99% | 45, 51, 31, 41% | 13, 12, 15, 38 | 26, 25, 41, 37 | 23, 29, 25, 53 |
| Allocating qcow2 writes, depth 16 | 2,531; 2,701; 2,959; 1,808 | 89, 91, 101, 108% | 90, 94, 89, 105% | 47, 50, 35, 58% | 37, 12, 10, 11 | 20, 20, 23, 74 | 20, 60, 252, 26 |

A guest that is not moving takes the same path through QEMU as with `cache=none`, and its median shares are 105, 96 and 96%. The target is 95%, but these runs are too noisy to prove it.
The limit of 16 requests caps a moving or prepared guest at 8,000 requests a second on 2 ms storage, however fast its CPU. On 4 ms storage that takes
allocating writes one at a time, one run had gaps of 96 and 65 ms for the two switches, and a pause that waited 12 ms for the storage.

## What switching needed

- **QEMU notes a file's length when it opens it,** and reads zeros beyond that. A qcow2 image grows while the keeper serves it, so the direct
  node is made afresh each time, and the keeper returns any write that would lengthen the file until the switch is over.
- **A reopen waits for the requests under way and flushes, with QEMU's main loop stopped.** So the keeper first has QEMU flush, as a client of
  QEMU's own NBD server, since no monitor command does that in the background. It also waits until each of QEMU's calls to the storage has
  ended, as `/proc` shows them: a probe that reads says nothing of a write that is stuck.
- **NFS judges `fallocate` by its caller,** and QEMU's user owns nothing. Giving QEMU the image's owner or group would have opened other
  tenants' images to it. On NFS and FUSE, a seccomp filter hands that one call to the keeper.
- **The guest may not turn its write cache off.** As we read it, QEMU does not apply that setting when it loads the device, so a moved guest
  would stop flushing a disk that had a cache again.

## A switch is rehearsed

On an overloaded machine, guests with disks twice lost requests outside any move, in silences of up to 2 s. We blamed the flush of the switch back. Nothing can
cut a switch short, so the keeper now times its own flush and probe, adds the mean time of the guest's requests meanwhile, and switches only if the sum fits the
VM's `max_silence`. Otherwise a move waits for a better moment, and a disk that has moved stays on the keeper's path.

That bounds the silence, unless the storage stalls just after a rehearsal. A silence alone should lose nothing, and two other things did:

- Frames for a QEMU whose main loop waits now overflow into the VM's port, which holds 16,384. `TestAGuestLosesNoFrameWhileItsDiskChangesPath` stalls the storage
  inside a switch, and sends four times what the guest's TAP holds.
- The lab's own guest answered at most 64 requests for each write to its disk. At a thousand requests a second, it fell behind for good once a write took 64 ms. In one
  overloaded run it was 7 s behind when its own socket overflowed, and the forwarder had dropped nothing. It now answers up to 1,024.

We did not reproduce the two first failures, so we do not know which of these caused them.

## The seven defects

| Defect | Its class | Closed by |
| --- | --- | --- |
| An NFS restart ruined a prepared VM's disk | A copy that waits has state at the storage | It has the image open only from just before a pause, under a lease |
| A move committed onto another file | A path was taken for an identity | The source locks a random byte, and the destination must find that lock |
| A move committed onto a dead descriptor | The check was long before the use | The same check reads each layer, at most 250 ms before the disk is held |
| Full storage gave `EIO`, and told nobody | The guest heard of the storage's errors | QEMU stops the guest on any error, the keeper retries, and the VM shows `disk-error` |
| A read error killed a qcow2 disk; 4 ms storage could not move | QEMU read tables in the pause | The keeper answers from memory |
| Two VMs booted from one block device | Locks that only one kernel sees | A lock file on shared storage, named by the device's WWID |
| A qcow2 image named `.img` was served as raw | The name and the contents disagreed | It is refused at boot, unless its name ends in `.raw` |

With each fix taken out again, its test in `test/diskfaults_test.go`, `test/linuxdisk_test.go` or package `disk` failed.

**Why a lock proves identity.** Inode numbers and sizes match on hosts cloned from one template, and contents match after a copy. A write would
need a place in the guest's disk. A lock on a random byte is visible only through the same server and file, and a mount that hides it
would also let two VMs boot. Backing files are compared by inode, size and time instead, because an NFS client keeps its locks to itself on
a file that everybody only reads.

**Why every error stops the guest.** Plain QEMU stops only for `ENOSPC` on a write. A quota, or a lost NFS lease, would still reach the guest's
file system, which then drops writes that it had accepted. The price is that a sector that can never be read stops the guest until an
operator acts. A host that has lost its NFS locks does not take them again by itself, since another host may have used the image.

### Tables travel with the guest

After any pause QEMU closes and opens each qcow2 layer, in several reads one after another, and gives the image up for good if one fails. The
keeper reads the header and the top-level tables once the held disk is idle, applies QEMU's later writes to its copy, and appends that to the
device state. Any other read that fails in a pause is retried. `TestAnImageTakesNoPartInAPause` stalls both hosts' storage through whole pauses.

We thought of also answering QEMU's last table writes from memory, and writing them out later. QEMU would then count the disk as flushed,
and confirm the guest's next flush while those writes were still on their way. So they wait for the storage, in the pause.

## On real hosts

`TestADiskOnNFSSurvivesItsServersFaults` runs one KVM guest on Debian hosts with Linux 6.12 and NFS 4.2, from a root-owned overlay. The server
restarts under a prepared move, is cut off from the destination, fills up, and restarts while it is cut off from the source. One host also gets
its own copy of the image at the same path. Block devices were tried only as loop devices on one machine, and against a made-up `sysfs`.

## What is left

- A prepared VM pays the price of a moving one for as long as it waits. The bouncing driver would suit that time, at the cost of one more switch.
- A switch silences the guest for all of a stall that begins just after its rehearsal.
- A guest that is filling a qcow2 image has its pause lengthened by a few writes. If that ends the move, the reason names the storage.
- If the NFS server restarts in the second or so for which both hosts have the image open, the source may still lose its locks. The guest then
  waits in `disk-error`.
