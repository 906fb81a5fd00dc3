# Bug 900: a host that answers a fence's poll, and misses the next, is fenced with no probe

Fixed. An independent review of [the fence](bug-640-a-false-fence.md) gave the lead, and daemons in one process showed it.

**How it showed.** A host was declared down, and its agent came back. `ferry vm start db web --fenced` probed only web's host, which was silent. During those two seconds the first agent died again, and db was booted a second time.
`ferry recover --boot --fenced` did the same beside a move's destination, which need not be declared down.

**Cause.** The check passed over a host that answered, and the command went by the host's latest report.

**Fix.** The check refuses if a host of which the flag could speak answers and may run the VM: one that is declared down, or the destination in a recovery. Probing again at each use of the flag was considered, and would have needed five places.

**Cost.** `vm start` and `vm delete` refuse a needless `--fenced` for a VM on a host that is declared down and answers.

**Test.** `TestNoHostIsFencedThatHasJustAnswered`. Both its cases failed without the fix.
It passed 20 runs under load.
