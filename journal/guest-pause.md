# A guest's pause, and its allowance

**Decision.** QEMU's migration of device state begins while the guest runs, and waits on a socket that the keeper does not read until it has stopped
the guest. What a hypervisor adds to a move's silence is learnt, for each kind of guest, from earlier moves.

## Where the pause went

QEMU's own trace, for an emulated guest of 32 GiB with two vCPUs, in ms:

| | |
| --- | --- |
| Source: setting the migration up, starting the dirty log and the first sync, and the ROMs | 1.6 |
| Source: the second sync, and the devices | 1.8 |
| Destination: the command and the ROMs | 0.7 to 1.0 |
| Destination: the devices, nearly all of it eleven rebuildings of the memory map | 3.2 to 3.4 |

Under KVM the first row also write-protects all of the guest's memory, which we could not time.

## Options

| Option | Result |
| --- | --- |
| `pause-before-switchover` | QEMU stops the guest itself, and so [resumes it by itself](qemu.md#a-gate-that-qemu-cannot-open) after a failure. |
| `xen-save-devices-state` | Considered again. It has no dirty log at all, but no ROMs either, so we would have to splice QEMU's streams. |
| Loading an early state, and the last one over it | Considered. The map would not change in the pause, but a device would keep whatever the second state leaves out. |
| **Begin early, and hold QEMU on a full socket** | Built. The ROMs take 280 kB and the socket 64, so QEMU waits with its log running. It notes whether the guest ran only in its last stage, by when the keeper has stopped it. |
| **`migrate-incoming` as QEMU starts, and no `getfd` in the resume** | Built. |
| Tuning glibc's `malloc` (huge pages, padding, one arena) | A load takes 518 page faults, a third of its time. No setting changed that. |
| Growing QEMU's heap beforehand with a large query | 102 faults, but 20 MB more for each guest, and no gain that we could measure on a busy machine. |

If QEMU ever did not wait, it would stop the guest early and leave it stopped, and the keeper would resume it when the lease ends. `TestQEMUsEarlyMigrationNeverTouchesTheGate`
breaks, cancels, throttles and outlasts the early migration. It also passed by hand under KVM.

We had not expected cancelling to cost anything. But QEMU waits for every disk request as a migration ends, so the first version froze a guest whose storage had stalled, as
`TestAGuestIsNotPausedWhileItsStorageIsStalled` showed. A migration whose pause has not come now goes on waiting until the storage has answered.

## Results

These are three alternating runs on a quiet machine with 32 AMD vCPUs, itself a VM. Each moved an emulated Linux guest of 512 MiB seven times, and one of 32 GiB, nearly all
untouched, three times. Both wrote 20 MB/s and answered 1,000 requests a second.

| Pause in ms: each run's median (worst of all) | Before | After | Target |
| --- | --- | --- | --- |
| 512 MiB | 17.7, 18.5, 19.4 (26.6) | 12.8, 18.1, 14.2 (23.9) | 8: **missed** |
| 32 GiB | 33.4, 23.6, 38.4 (44.1) | 15.2, 18.6, 19.1 (41.3) | 12: **missed** |

## A second look

[A guest's own TAP](guest-tap.md) took the relay's markers and queries out of the pause. `sudo make bench-pause` now times both guests. We traced QEMU again on four Intel vCPUs that other work was
using. The two shortest of nine pauses of a 512 MiB guest without a disk took 9.2 and 9.4 ms, and their median was 13.8. So **8 ms is still missed**. The 9.4 ms were:

| | ms |
| --- | --- |
| From `stop` until the agent has asked for the devices, and QEMU has written the ROMs | 0.8 |
| QEMU saves the devices. Its second sync of its own dirty log is about 0.3 of that. | 1.8 |
| 325 kB, three quarters of it ROMs, go through both keepers and both agents | 2.0 |
| QEMU loads the devices | 2.6 |
| The source lets go, and the destination commits and says `cont` | 2.2 |

Each virtio device takes about 0.65 ms to save and as long to load, so a disk adds 1.3 ms. By reading, QEMU goes through all 1,024 queues that such a device could have.

With 32 GiB, QEMU took much the same: 2.2 to 2.7 ms to save, and under 3 to load. But the last pages took 12 to 58 ms, and the pause 19 to 73. Ferry [scans every page table](large-vms.md), which is
19 ms of a core at that size, and its channels had four crowded cores. So a large guest's pause depends on how many cores are free, and **12 ms is not shown** either.

| Option | Result |
| --- | --- |
| Widen the socket right after `stop`, so that QEMU saves without waiting for the agent | Tried with the next two, in three alternating runs of `BenchmarkQEMUHandover`. The fastest tenth of each step added up to 6.6, 7.2 and 6.7 ms, against 7.2, 7.0 and 7.2. We kept none: the gain is within the spread. |
| End QEMU's real-time priority while the source lets go, and not in the resume | A resume took 0.56 to 0.75 ms, against 0.72 to 0.76. |
| Grow and touch QEMU's heap before the load | A load took 3.3 to 3.4 ms, against 3.2 to 3.3. |
| Send the ROMs while QEMU saves the devices | Considered. It could save about 1.5 ms, but device state would have to travel in pieces, between keepers and agents of different versions. It is the next thing to try. |

## Learning the allowance

Forecasts added 8 ms for devices and 30 for an emulator, whatever the guest. Guests with the default 50 ms were admitted, and then silent for 58.

- **The source** measures the pause, less its last pages. It leaves out a pause that outlasted the watchdog, which is the work of a fault.
- **The destination's keeper** measures the warm-up, as the longest wait from a frame to the guest until a frame from it. It cannot tell which frames ask for an
  answer, so the figure counts only if sixteen prompt answers follow. We considered sending the guest a probe of our own, but that would time its kernel and not its service.
- **Each host** takes the upper quartile of its last sixteen. The worst would let one stall refuse a kind for a week, and a kind that is refused teaches nothing more.
- **The controller** takes the lower median of at least two hosts, from their status reports. One lying host therefore cannot have a drain refused, and a new leader
  needs no record. A kind includes the tenant, because a guest can be slow on purpose.

A move can still break its policy: one in four is slower than the allowance, and the first moves of a kind go by the old constants.
