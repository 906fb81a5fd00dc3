# Bug 331: a domain is silent outside its pause

**State:** open. The cause is in the lab, but the change that removed it was taken back.

**How it showed.** Each domain of `scenarios/local-disks.yaml` was silent for 270 to 700 ms in each move, just after its QEMU began to migrate. Domains of 512 MiB or more never were.

**The cause.** The lab gave each domain of up to 256 MiB 8 KiB more, because QEMU 7.2 then [misses none of an emulated guest's writes](bug-20-emulated-domains.md). With such a size, QEMU reads its dirty log page by page,
and scans the guest's whole TLB for each dirty page. Every page is dirty when a migration begins, and QEMU holds its big lock throughout.

**How we found it.** The machine was too busy to time anything, so we counted CPU time.

1. We read `schedstat` and `wchan` of each of QEMU's threads every 25 ms. In one silence, the main thread and both vCPUs waited on a futex, while the new migration thread used 224 ms of CPU.
2. `perf record` showed that thread in `tlb_reset_dirty`, for about 250 ms at the start of each of two migrations. That is 4 µs for each of 65,536 pages.

**Wrong guesses.** We first suspected the disk's copy, the lab's power cut, the relay's first pass, and a huge page of memory that the machine had never touched. [The relay's entry](../relay.md) had already measured
a second for each GiB of a padded guest, and had kept the padding up to 256 MiB. That is just the 250 ms which this scenario allows.

**What we tried.** The lab padded no domain. Each flushed its TLB twenty times a second, as the larger ones do, and Ferry repaired the writes that QEMU missed.
A lower limit was considered, but the smallest Linux guest would still stop for 190 ms. The tests' boot sectors of 32 MiB stay padded.

**Afterwards.** On 32 quiet cores the scenario passed three runs of three, with worst silences of 158, 217 and 174 ms. The longest wait for a reply was 246 ms, so the margin is thin.
`prepared-domains.yaml` passed three of three too, with 96, 95 and 120 ms. On five cores of a busy machine, `local-disks.yaml` still breaks its silence, for Ferry's own guests as well.

**Why we took it back.** That repair can hide a page that Ferry should have sent (bug 556), and it then applied to every domain of the gate. The flushes also slow the guest, and
`TestMovesOfADomainLoseNoRequest` failed in the first run of the gate on a slow machine.

**Test.** `TestNoDomainIsSilentForLongWhileItIsCopied` plays the scenario, and is expected to fail. Only a domain's silence counts as this bug.

**On QEMU 10** the padding is needless, since [that QEMU misses no write](../domain-pause.md#rereading-suspect-pages). The lab still pads there, so that both versions run the same tests. No domain outside a lab is padded.
