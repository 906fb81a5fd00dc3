# The relay: Ferry carries a domain's pages

Ferry's own engine copies a domain's memory from process to process. QEMU's migration stream serves only as the dirty log and the device state.

## The problem

[The first design](libvirt.md) piped QEMU's stream. A domain could then be neither verified, copied ahead nor throttled, a late pause cost the whole copy, and QEMU paused an idle guest whenever it liked.
Real fleets run domains, so the engine that met the deadlines could not move their VMs.

## Who reads the pages

| Option | Result |
| --- | --- |
| Track a domain with Ferry's own tracker | Considered. It needs shared memory, and so a reboot, and it misses `cache=none` reads. |
| Take each page's contents from the stream | A prototype did. One thread must hash everything, and QEMU can run no further ahead than the link. |
| **Take only each page's number from the stream, and read the page from QEMU's process** | Chosen. QEMU clears a page's dirty bit before it sends the page, so a later read misses nothing. The engine's channels read and hash in parallel, and one pass serves the first copy, a refresh, a retry and a repair. It costs one more copy of each page. |

ROMs and video memory stay in the stream, as they do for Ferry's own guests. They cannot be found reliably from outside: many have the same size and contents.

**Finding the blocks.** NUMA nodes look alike in `/proc/PID/maps`. Matching their contents with the stream was considered, but a tenant can make two nodes equal, and copying ahead has no stream.
So the source asks QEMU (`info mtree`, `gpa2hva`). That marks the domain as tainted, so the destination instead sends a random page through the stream, and looks for it.

We first asked for the flat view, `info mtree -f`. An old test then failed: the guest gave up a disk, and libvirt never heard of that. By reading, QEMU keeps a reference to the flat view, and through it to every device.
A domain that had only been prepared could never have finished an unplug. The tree has no such effect.

## Who chooses the pause

QEMU 8.1 and later wait for a `switchover-ack` on the return path, if both libvirts list that capability. Our first guess was that the cookie says `auto='yes'` then. It says `no`, and QEMU 10 never paused.

QEMU 7.2 pauses whenever the rest is below a threshold, and only the first pass has a known length. So the relay stops reading shortly before that ends. Two things made this harder than it looked:

- **A page of zeros takes 9 bytes,** so an ordinary socket can hold 100 MiB of them, and QEMU would finish unread. The relay borrows QEMU's end of the socket, and shrinks its buffer as the hold nears.
  Shrinking it to 4 KiB, with a pass of the engine after each read, made the local pass of 512 MiB take 2 to 5 s on a loaded machine. It now stops at up to 128 KiB, and holds up to 230 MiB sooner.
- **QEMU takes the rate of memory for that of the link,** and would pause with milliseconds of it left. The relay rests twice for 105 ms before the hold, so that QEMU measures next to nothing.

We first held only QEMU 7.2. But QEMU 10 needs no leave once anything else has stopped the guest: a test's suspended guest was moved and ran, and one that had powered off was killed.
So every QEMU is held until it says that its guest runs, and a pause that comes before its leave is the operator's.

Past the hold, QEMU 7.2 is read only during the move's turn. It then converges within its turns, and not before them.

With a threshold of next to nothing, QEMU makes thousands of passes a second, and each is an event for libvirt and for the keeper. On an overloaded machine, attempts then failed with "the keeper has died".
By reading, its messages had filled their socket. The keeper now passes none on to a relay, and the relay allows 2,000 passes a second.

**The device state has no length.** Its end shows only by the JSON that follows it. We first looked for `{"page_size"`, and every pause on QEMU 10 ran late: its JSON begins with `configuration`.

## Late pauses

The destination's QEMU gets the device state only once its memory has the right digest. A pause that is called off before then costs another local pass, in the same move.
Afterwards QEMU cannot take a second state, so the move is aborted. The destination first reads the memory back into a spare, if it has the room, and the next attempt sends what differs.
Starting another QEMU within the move was considered. It would need the same reading back, and a second path through the keeper.

## Copying ahead

A copy waits in a memfd, with no job in either libvirt, and is poured into QEMU in the drain. Each 2 MiB is freed as it is poured. Nothing logs writes meanwhile, so a refresh hashes the whole memory, at 250 MB/s on average.
A drain that is called off after libvirt's jobs have opened aborts the move, and the preparation begins again from the spare.

## What QEMU 7.2 misses

Under emulation, QEMU 7.2 [leaves a page writable in the guest's TLB](bugs/bug-20-emulated-domains.md) as it takes the page off its log.

| Option for the lab | Result |
| --- | --- |
| Give each domain 8 KiB more, so that QEMU goes page by page | What the lab did. The first sync then silenced a guest of 512 MiB for 0.5 s, one of 1 GiB for 0.8 to 1.8 s, and one of 2 GiB for 2.8 s. We first blamed the relay. Guests of up to 256 MiB kept it, which was [bug 331](bugs/bug-331-a-silence-outside-the-pause.md). |
| Read the whole memory again in the pause | Done for any domain whose pause has the time. At 2 GB/s, 2 GiB does not fit in 250 ms. |
| **Read again the pages that QEMU has named since its first pass** | Chosen for emulated guests. Only those can be missed, once the guest has flushed its TLB and the memory has been compared once more. The lab's larger domains flush it twenty times a second. `pti=on` was tried first, and guests then fell seconds behind their clients on a loaded machine. |

In the first run of `prepared-domains` that repaired 12, 4 and 1 pages in three of the four moves, and all four were verified.

A balloon frees pages without a logged write. If a domain has one, the check after the commit accepts a page that has become all zeros.

## Throttling

| Option | Result |
| --- | --- |
| Freeze the vCPUs' cgroup | A prototype's stalls had a median of 1.1 ms. But a freeze outlives its author, so the death of the keeper and the agent would leave a guest frozen. |
| A CPU quota | Stalls of 28 ms at 91%, and it outlives its author too. |
| **Stop the vCPUs by ptrace, from a process of its own** | Chosen. The prototype's stalls were 1.2 ms. The kernel lets the threads go when that process dies, and a timer of the kernel's kills it if it freezes in a stall. |

Nothing counts a domain's writes, so the share follows from how fast its passes shrink.

## Runs of `prepared-domains`

The limit is a wire ratio of 0.3. Each run had five cores of a machine whose load average was 40 to 170, so the differences are no measurements of the changes.

| Code | Wire ratio | `max_silence` of 250 ms |
| --- | --- | --- |
| The first, which moved two domains at a time | 0.29 | kept |
| A domain gives up its share of the link during its local pass | 0.42, 0.57 | broken, kept |
| The whole cache on huge pages; refreshes by patches | 0.41, 0.43 | kept, kept |
| Wider reads up to the hold | 0.33, 0.32 | broken, broken |
| Wider reads after it | 0.24, 0.26 | broken, kept |
| Guests without `pti=on` | 0.35, 0.26 | kept, broken |
| Fewer suspect pages in the pause | 0.29 | kept |

The estimate was about 2.5 s each time, and the drains took 7.3 s or more. Pouring alone ran at 16 GB/s on four threads (`BenchmarkPour`).
[The later measurements](domain-speed.md) found the cause.
