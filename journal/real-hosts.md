# Real hosts

`make test-all` boots Debian machines under QEMU's emulator, and runs Ferry on them with systemd, ssh, KVM and NFS. `ferry doctor`
and `ferry trial` check the same things on an operator's own hardware.

## The problem

A lab is namespaces on one kernel. It has no systemd, its guests are emulated, its "shared storage" is a local directory or FUSE, and
its power cuts kill processes. A review that ran Ferry on Debian hosts found seven ways to lose a guest's disk that no lab could show.
That review used a script outside the project, so nothing kept those ways closed.

The build machines have no usable KVM. QEMU's emulator provides AMD's virtualisation extensions, so a kernel inside it has a working
`/dev/kvm`. The price is speed: everything is some twenty times slower, and a guest inside such a host slower again. The work was
therefore to make the tests cheap enough to run, and steady enough to trust.

## What made them cheap

The figures are single runs on a 32-vCPU machine with a load of 50 to 900, so they show only large differences.

| Change | Before | After |
| --- | --- | --- |
| The Debian guest boots with BusyBox's init, and not systemd | 146 s to a shell, of which 68 s in systemd | 78 to 89 s |
| The guest has 128 MiB, and not 256 | a forecast of 314 MiB for each move | 110 MiB sent |
| The hosts join with `--link 10Gbit`, and not `200Mbit` | 30 to 43 s for a move | 13 to 16 s |
| TLS uses ChaCha20 with SSSE3 | 22 MB/s in plain Go; 12 MB/s with emulated AES | 47 MB/s |
| PostgreSQL's tables are made when the image is built | not measured | |

**Wrong guess: a slow host should declare a slow link.** A move's window is its share of the link times the path's shortest round
trip, and closes when round trips grow ([plain switches](plain-switches.md)). A busy emulated CPU answers tens of milliseconds late, which
looks like a queue, so with a small share the window stayed at its least, 32 KiB. One copy ran at 1.6 MB/s on a link that `ferry trial`
measured at 110 MB/s. We had first blamed the cipher, and then Go's timers. The hosts still boot with `highres=off` for that
second reason, and its gain was not measured.

The Debian guest no longer runs systemd. The hosts do, and they are where Ferry runs.

## What made them steady

- **The emulator crashed a kernel**, once in some twenty boots, in `kmem_cache_alloc`. The saved flags were `4b17faea`, which is part
  of a pointer, and the instruction before was `cmpxchg16b`. We take it that QEMU 7.2 computes the flags from stale state there; we did not
  confirm that in its source. The hosts now boot with `clearcpuid=cx16`, and guests do without that feature too. A test also fails with the
  kernel's own report, if there is one on a console.
- **Ferry's timeouts are too short for an emulated CPU**, and we did not lengthen them. With one member, the store took a third of its CPU at
  rest, and the controller lost its 1.5 s lease six times in five minutes. With three members, which hold an election after 300 ms of
  silence, `ferry vm create` failed. QEMU also took longer to start than the 10 s for which a keeper waits. Our first cure ran the control
  plane natively, which helped neither the guide's test nor QEMU. The cure for the whole class is to slow the machines' clocks: with
  `tsc_early_khz=10000000` a kernel takes a 2.6 GHz counter for one of 10 GHz. Every timeout is then nearly four times as long, and
  every periodic task, such as a nested guest's timer tick, runs a quarter as often.
- **The NFS server made the first guest wait** for some 40 s of its own time. We first blamed the grace period of version 4, but the wait
  stayed without it. The guest's first lock was being refused, so the rig now ends the grace period of version 3's locks too. Every figure above for booting a guest on BusyBox's init may include some of that wait.
- **A trial lost requests**: 3 of 3,351 while its starved guest was silent for 19 and 32 s, and in another run 7 of 832 with a silence of 6 s. We
  first suspected that the guest gave up on ARP, but the second run had a fixed entry. We now suspect `fq_codel`, which drops packets that
  have waited, so the guest and the hosts use plain queues. No counter has confirmed that. Since frames stopped passing through the keeper,
  three trials of three have lost nothing, but none had a silence of that length.
- **The emulator gave nested guests an interrupt twice**, in two of three runs of PostgreSQL on overloaded cores. One guest had never been moved. It spun on a lock, and its
  memory held an interrupt's frame with `RFLAGS` of `0x46`, so interrupts had been off. The other had a double fault a second after a move, from an interrupt that
  it took in the kernel while still on a user's stack. When QEMU 7.2 emulates a `VMRUN` that injects an interrupt, it delivers that and also leaves it as the pending exception, which
  a kick from another thread can make it deliver again. No option avoids that, and Debian 12 has no other QEMU. For a short while the rig ran a copy of Debian's binary without that one
  store (dcdcc4e), and one run of PostgreSQL passed on it. We removed that, because the project must not need a patched QEMU. **So the fault remains:** give these tests idle cores,
  and read the guest's console before you blame a move for a hang.
- **The tests do not run beside the labs.** Each set shares out all the cores, so together they would overload the machine, and the labs
  would pay for that.

## Doctor

- **A warning is not a failure.** A host without QEMU, KVM or shared storage still runs stand-ins and gateways. What can lose data or
  packets fails: a `soft` mount, local locks, a small MTU.
- **Shared storage is shown by marks.** Each host's doctor leaves an empty file, and looks for those of others. The type of the filesystem
  would pass two hosts that mount different exports at one path. We also considered having each agent hold a lock there, which would prove that
  locks work too, but then a stalled server would stall the agent, and the storage could never be unmounted.
- **The other hosts come from the forwarder's table.** The first version listed them from the store, which hosts may not do.
- **Wrong guess: a ping shows the other end's MTU.** A host with an MTU of 1500 still received 1550 bytes, and answered in fragments. The
  ping finds a switch that is too small; the other host's own doctor finds its interface.
- **Wrong guess: `local_lock` is a risk on every NFS.** Version 4 ignores the option, and doctor reads what the kernel really does.

## The trial

The trial needs work on the hosts: files on the shared storage, a client on the tenant's network, and a flood to measure the link. We
considered three places for it, and built the last.

| Where | Why not, or why |
| --- | --- |
| New calls to the agent, through the controller | Every agent would keep, for good, the power to write files and flood links. |
| A command that runs on one of the hosts | The operator's key would have to be copied to a host. |
| A process that ssh starts on each host | The installation already needs ssh. Nothing stays behind, and the guest is moved through the public API like any other. |

The guest is the host's own kernel with Ferry as its only process, so there is no image to fetch. It times the first store to each page
that it rewrites. During a move, those stores fall into two groups: pages that the copy has protected, and the rest. The cost of tracking is
the median of the slow group. Under nested emulation that was 204 µs against 5 µs, which says nothing about real hardware. That is why
the command exists.
