# The destination's digest

The destination reads each page back from the memory that the VM will run on, right after storing it, and hashes it there. Of five ways to
do that, reading through the receiver's own mapping costs the least: 0.08 of a core at 10 Gb/s, and 0.03 ms in the pause.

## The problem

The destination used to hash each page in its receive buffer, and then store it. Nothing read the memory that the VM would run on.
With a planted bug that dropped 1 in 97 stores of resent pages, two VMs of 64 MiB were moved, and the judge said
"identical memory held". The source's check of its whole paused copy could not help, because it compares the source with that same digest.

The soaks and the audits never showed this, because the stores were in fact correct: the evidence was missing, and the bytes were not.
The one planted bug for this promise was on the source's side. The audit does compare real bytes, so it would have caught a wrong
store in its own runs, but nobody asked what the digest proves in all the others.

## The options

`BenchmarkReceiver` feeds prepared passes to a real staged copy of 512 MiB, on four channels, with no network and no cipher.
All these designs are in commit d33f5e1. Each figure is the median of five alternating runs, on a 32-vCPU Xeon VM with a load of about 4.

| How the memory is read | CPU ms per GiB: first pass | scattered resent pages | unmapping afterwards | A last pass of 1 MiB, µs on the clock |
| --- | --- | --- | --- | --- |
| Not at all, as before | 649 | 488 | 40 | 242 |
| Read back with `pread` after each batch | 729 | 795 | 80 | 404 |
| Read back through the hypervisor's page tables, with one `process_vm_readv` a batch | 744 | 749 | 80 | 412 |
| Read back with `pread` by a goroutine that trails the stores | 1,078 | 1,018 | 81 | 407 |
| New pages with `pread`, and resent pages in place | 757 | 522 | 90 | 266 |
| **In place, through the receiver's own mapping** | 714 | 447 | 42 | 271 |

The last one was chosen. It costs 65 ms a GiB more than no check, which is 0.08 of a core at 10 Gb/s, and 0.03 ms in the pause.

We had guessed that reading new pages through the mapping would be the dearest, because each must first be mapped. But one
fault maps sixteen pages, and later passes then find their pages mapped, which makes them cheaper than they were without any
check. We had also guessed that a trailing goroutine would keep the work out of the pause. The pause has to wait for that
goroutine anyway, and it costs the most CPU time, probably because the pages are not in the cache of its core.

The price of the mapping is that the agent's resident set now counts all of an arriving VM until the move ends. No more memory is used.

## Why reading back only the stored page is enough

- **A store that goes to the wrong page** damages a page that is not read again. But a page is stored only when that changes
  it, so the right page is left wrong, and reading it back shows that. The first difference ends the move. Merely adding the
  page's hash to the digest would not do: a later version of the right page would mend the digest and leave the victim
  damaged.
- **A mapping that is wrong for both the store and the read** would agree with itself. But each page is first stored through
  the hypervisor's mapping, and read back through the receiver's, so the two must agree about every page.
- **A copy that did not start empty, or a write into a hole,** touches pages that are never sent. The kernel counts a file's
  allocated pages, so one `fstat` after each pass shows whether any page exists that the receiver did not store. If one does,
  it is found and read. It need not be an error, since reading a hole through a mapping allocates a page of zeros.
- **A delta** is applied to the page in memory, so a damaged base gives a digest that differs from the source's.
- **A page that is resent as zeros** stays allocated. The receiver used to take it for a hole afterwards, and reached the
  right result only through the fallback for pages that the hypervisor had touched. It now records holes apart from hashes.

Five such bugs are planted in `test/planted_test.go`. With each, the move is aborted and the VM stays on its source. At first
the run still passed, since an aborted move breaks no promise, and a job tries again: a rare bug would have been hidden by
the second attempt. The judge now fails any run in which a move was aborted for this reason. The source also used to see only
a broken connection, so the destination now sends its reason before it hangs up.

## What it does not see

**A page that something else overwrites after it was read back**: the stopped hypervisor, faulty RAM, or a bug that stores a
page in the right place and in another too. Reading everything again in the pause would take about 100 ms a GiB for one
thread. Reading it again in the background only narrows the window; [a prepared copy](refreshing.md#comparing-while-waiting) has the time, and does. The complete way for the hypervisor is to
write-protect the destination's memory and scan it in the pause, as the source does. That was not built: the scan takes
[0.2 to 0.6 ms a GiB](dirty-tracking.md), and the VM would take a fault on every page that it first wrote after resuming.
`TestEveryByteOfALinuxGuestMatchesTwentyTimes` and the audit compare every byte, the first after QEMU has loaded its devices.

**Device state.** QEMU stores it, and reading it back would be a second save of about 4 ms inside the pause.
