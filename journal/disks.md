# Disks

Between moves, QEMU uses a guest's image itself, with `O_DIRECT`, through a descriptor that the keeper opened. For the length of a move
the keeper serves the image over NBD. That takes caches, locks and QEMU's user out of a move, and costs a guest nothing while it stays put.

This entry is the first design, in which the keeper served the disk for life, and most of which still holds during a move.
[Disks between moves](disks-between-moves.md) is what changed, and why.

## The problem

QEMU used to be given the image's descriptor, and wrote through the host's page cache. On Debian hosts with KVM and NFS, three things went wrong.

1. **Disk work sat inside the pause and after the commit.** `cont` took the image's locks, dropped its page cache and read a qcow2 image's
   tables again. With 4 GiB cached, that took up to 645 ms. If the storage stalled for 2 s, the destination destroyed its committed copy.
2. **A root-owned image gave the guest I/O errors.** We had assumed that an open descriptor carries its opener's rights. On NFS that is true of
   reads and writes, but not of `fallocate`. A raw Debian image booted, moved and passed a disk check, and failed only when the guest asked
   to write zeros. A qcow2 image, for which QEMU zeroes new clusters in that way, turned read-only 23 s into its first boot.
3. **A guest that had moved crashed QEMU at its next reboot or poweroff.** That has nothing to do with disks: see [the end](#the-crash-at-reboot).

Writing the tests showed two more. QEMU drops the cache with `posix_fadvise`, which skips mapped pages. On a FUSE file system whose image
another program had mapped, the moved guest **read stale data**. And `stop` waits for the guest's requests after it has stopped the CPUs, so a
stall on the source silenced the guest until the stall ended.

## The options

The times are medians of five handovers, with 4 GiB of the image in the page cache, on local ext4. The machine was busy with other work.

| Design | Stop and save | Load | Resume, after the commit | Resume, called off |
| --- | --- | --- | --- | --- |
| As it was, raw | 5.3 ms | 4.9 ms | 18 ms | 23 ms; once 645 ms |
| As it was, qcow2 | 4.7 | 4.2 | 26 | 27; once 159 |
| The cache is dropped before the pause, and again before the commit; raw | 5.2 | 4.5 | 1.2 | 1.4 |
| **The keeper serves the image**, raw | 5.2 | 4.6 | 1.1 | 1.3 |
| **The keeper serves the image**, qcow2 | 5.5 | 6.8 | 1.2 | 2.7 |

Each "once" is the first drop, of a cache that writes had filled. For the raw image those were 4 KiB each, as a guest's often are. The later
drops were of a cache that large reads had filled.

**Dropping the cache early** is as quick in the pause as what we chose, and is a much smaller change. But it is correct only if nothing on the
destination has the image mapped, or is reading it just then. It also leaves the locks and `fallocate` as they were.

**`O_DIRECT` in QEMU** is what libvirt asks for. The device then writes into pinned guest pages, which write tracking does not see, so a read
that was in flight during a pass could leave the copies different. We measured only its speed.

**The keeper as the server** has `O_DIRECT`'s correctness, and QEMU itself copies each read from the socket into guest memory, so tracking sees
it. The NBD server is 200 lines of our own, because it must serve requests concurrently, from aligned buffers, and hold them on demand.
The price, as medians of three runs of `qemu-img bench`, on the same busy machine:

| Requests | Page cache, all hits | `O_DIRECT` in QEMU | Through the keeper |
| --- | --- | --- | --- |
| 4 KiB reads, one at a time | 64 µs | 112 µs | 119 µs |
| 4 KiB reads, 16 at once | 72,000/s | 66,000/s | 37,000/s |
| 1 MiB reads, 8 at once | 22 GB/s | 3.1 GB/s | 2.4 GB/s |
| 4 KiB writes, one at a time | 276 µs | 248 µs | 202 µs |
| 1 MiB writes, 8 at once | 2.4 GB/s | 2.4 GB/s | 2.0 GB/s |

That is still more than a 10 Gb/s link to the storage carries. We also gave up qcow2 backing files for a time, which QEMU would have opened itself, through
the cache, by a path from the image. The keeper now opens and serves each layer.

**A wrong first version.** The server's workers passed a mutex from one to the next. That woke nearly four threads for each request, and took 52 µs
of the keeper's CPU, at real-time priority. We looked because a fault test had lost requests on a machine with a load average of 190, and could not
tell whether this was why. The workers now wait in `epoll`, which wakes one thread, and a request takes 6 µs of CPU. A small read had taken
218 µs, and now takes 119.

## Locks are shared, and not handed over

The obvious way to take locking out of `cont` is to have the destination take the locks as it loads the devices. We did not build that. A
destination that froze or was cut off just then would hold the locks, and the source could not resume until the storage expired them.

So every copy of a VM holds the locks, a staged one from just before its pause. QEMU's locks are read locks on single bytes, which any number of files can
hold, and they exclude others only because others look first. Only a copy that is about to boot looks. The gate keeps two copies from both
running, and the keeper refuses a staged copy's writes. That matters for qcow2: a late destination that opened the image after its source had
resumed might otherwise try to repair it.

What we lose is a second guard against a mistaken `--fenced`. It used to keep the source from resuming while the destination held the locks.

## Requests move with the guest

QEMU cannot finish stopping a guest until every request has an answer, and a request that is at the storage cannot be taken back. So before the
pause the keeper holds new requests, and the source goes on making passes until the old ones have finished. While QEMU stops, the keeper
answers the held ones with an error. QEMU keeps such requests in the device's state and retries them
on resuming, as it does for thinly provisioned disks.

We counted, to be sure that the test exercises this: its 24 pauses returned 42 reads and 54 writes, and `qemu-img check` found nothing wrong.

QEMU 7.2 reports a migration as completed even if it could not read the qcow2 tables, and refuses only `cont`. So the destination asks it to
describe the disk before the commit, which fails in that case.

After a pause, QEMU reads a qcow2 image's tables again. They now [travel with the guest](disks-between-moves.md#tables-travel-with-the-guest).

## A slow hypervisor

A committed copy is now told to resume until it does, like any other. The destination reports the VM as resumed only then, so the source
keeps its copy meanwhile. In a lab, we froze the destination's QEMU for 15 s just before `cont`. The VM showed as in doubt, and then the move
committed by itself.

## The crash at reboot

Ferry sets `announce-rounds` to 0, because a route announces the guest. If the guest has negotiated announcements, QEMU then frees their timer
as the guest arrives, and uses it at the next reset of the device. One round would avoid the crash, but has QEMU and the guest broadcast frames
that Ferry drops. So the guest is no longer offered the feature. A guest that was booted with it cannot be moved to a QEMU without it, and has
to be restarted once.

## On Debian hosts with KVM and NFS

We tried Debian 12 guests on two Debian hosts with systemd, Linux 6.12, KVM and an NFS 4.2 mount. The hosts were themselves emulated, on one CPU
each, so a pause took 0.4 to 1.8 s and the times say nothing. The images belonged to root, and only root could write them.

| Case | Before | After |
| --- | --- | --- |
| A qcow2 image boots | I/O errors, and a read-only file system | no error |
| The guest writes zeros to a raw image | I/O error | no error |
| The guest reboots after a move | QEMU ended with SIGSEGV | it came back, raw and qcow2, and later powered off with status 0 |
| Moves while the guest checks its disk with `O_DIRECT` | no bad block, in one move | no bad block, in six; `qemu-img check` found nothing wrong |
| NFS drops all packets for 6 s in every 8, through a move of the qcow2 guest | not tried | the move committed; 591 of 591 pings were answered, and the longest gap was the pause |
| The same with the raw guest, on a much busier machine | not tried | the move committed, with a pause of 0.9 s; 584 of 584 pings were answered. The longest gap was 2.9 s, and we did not find out why |
| A second VM, or `qemu-io`, uses the image from the other host | not tried | both were refused |
| The export squashes root | not tried | refused, with the cure; once the image belonged to `nobody`, the guest booted and moved |
| A host loses power, and a VM boots from its image on the other | not tried | it booted, 93 s later |

## Why no test, soak or audit saw these

- **Every lab's hosts share one kernel and one local file system.** There was one page cache, so it could never be stale. Opening a file settled
  who may write it. Nothing stalled, and locks took microseconds.
- **The lab's disks were tiny,** and a guest used one sector, so there was no cache to drop and no queue to wait for. No test used qcow2.
- **Faults struck processes and links, never storage.** Freezing a host froze QEMU and its keeper together, and the keeper does not count that
  time against QEMU. Nothing made QEMU alone slow after the commit.
- **No guest ever did anything after its last move** except answer. Each test ended by destroying it.
- **We had written the gaps down and left them.** The guide said that qcow2 and NFS had never run, and a comment said that `cont` waits for the
  disk's lock. The audits checked the five promises on the same labs, and so inherited all of this.

The tests in `test/linuxdisk_test.go` give each host its own FUSE mount of one image, with its own page cache, and can stall it.
