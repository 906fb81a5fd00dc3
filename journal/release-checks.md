# The last checks before 0.1

**Finding.** A soak of 23,477 moves, two audits and a million simulated steps found no second copy, no wrong memory and no lost write. They left one guest that stopped answering, which we could not explain,
and two cases in which the judge blames Ferry wrongly.

**The problem.** The earlier checks had run before the reviews' fixes, on machines that had other work. These ran at commit 1cb0e79, on separate machines of 8 cores.

## The soak

Sixteen machines each ran `ferry lab soak --moves 1260 --faults 126`, with first seeds from 14000 to 29000. That made 166 rounds, 32 of them with Linux guests and disks, and 3,040 faults. Five rounds failed.

| Seed | The judge said | What the record shows |
| --- | --- | --- |
| 18003, 26003, 28007 | A guest's move lost 599 to 1,856 requests | The emulated guest was answering 1 to 3 s late. Its new host then lost power, and the requests that were waiting died with it. |
| 25003 | A guest's move lost 244 requests | The guest was 1.4 s late. Its counter shows that it carried the requests out, and it replied as a link was cut for 55 ms. |
| 28000 | A drain was refused, although a move had begun | The store was restored, and a scheduled drain lost its window. Only its preparation had begun. |

So the judge excuses a request by when it was sent, which is too early for a guest that is behind; and it charges a refused schedule with its own preparation. **Neither is mended,** since a change to the judge needs a check of its own.
Nor have we shown that the guests were behind only for want of processors.

## The audit

`go test ./test/audit -args -seed N -for 10m` ran with two seeds.

| Seed | VMs | Committed moves | Faults | Result |
| --- | --- | --- | --- | --- |
| 8120 | stand-ins | 384 | 276 | passed |
| 8120 | Linux guests | 46 | 51 | **failed** |
| 8121 | stand-ins | 288 | 216 | passed |
| 8121 | Linux guests | 133 | 174 | passed; all 339,798 confirmed writes were on the disks |

**In the failed run, a guest never answered again.** Every process on its host was frozen for 3 s, 0.15 s after its move began. Five attempts then aborted before any pause, and the guest was still silent three minutes later.
No daemon logged an error, and the audit keeps no guest's console. The freeze came at about the time when a guest's disk [changes its path](disks-between-moves.md), so we suspect that, but the emulator hangs guests by itself too.
We could not reproduce it, in six trials of that episode alone or in six replays of the seed. **The failure stands.**

## Other checks

- All 10,000 runs of the controller's simulation passed.
- `TestChannelsBackOffFromARealQueue` failed about one run in eight under the race detector. It expected the queue to have gone while it kept writing, so it now waits for each write. It then passed 48 runs of 48.
- `TestAnInDoubtGuestIsBootedFromItsDisk` held its move open with a cap near the guest's own rate of writing, and was refused on a loaded machine. It now uses a preparation. An independent check found its fault and its assertions as strict, and noted that it no longer covers a move that was not prepared.
