# Bug 2046: a power cut takes the TPM of a domain whose local disk has just arrived

**State:** fixed. It is the same bug as [1742](bug-1740-three-failures-of-the-gate.md#bug-1742-a-power-cut-takes-the-tpm-of-a-domain-whose-local-disk-has-just-arrived).

**Found by.** An independent review of the gate's failures.

**How it showed.** Under random stalls, the test below failed 2 runs of 5. The power cut left 0 of the TPM's 6,101 bytes, and no start succeeded.

**Cause.** swtpm does not flush the state that arrives, and the keeper did so only once the guest had run. The disks change hands before that.

**Fix.** `flushTPMBesideDisks` flushes the state before the guest counts as loaded.

**Test.** `TestADomainThatDiesAsItsLocalDiskArrivesKeepsItsUEFIVariables`.

**Cost.** About 4 ms of the pause, for a domain that has both a TPM on its host's own drive and local disks. No other domain pays.

| What was timed | Runs | Least | Median | Most |
| --- | --- | --- | --- | --- |
| The flush, in live moves | 12 | 2.1 ms | 3.8 ms | 10.5 ms |
| The whole pauses of those moves | 12 | 35 ms | 70 ms | 143 ms |
| `Daemon.Flush` alone, on ext4 on a virtual machine's disk | 100 | 1.8 ms | 3.9 ms | 26 ms |
| One `fsync` of such a file on that disk | 100 | 0.4 ms | 0.9 ms | 4.1 ms |

**Method.** For the first two rows, a temporary timer enclosed the flush, and the domain of `newLabWithVariable` moved back and forth between two hosts with a lab's simulated drives.
The commit waits for the flush, so all of its time is counted. The pauses vary too much for a comparison with and without it to show 4 ms.
For the other two, each run wrote a new file of 6,101 bytes, in new directories for `Daemon.Flush`. All ran on three shared cores of an overloaded machine, and no physical drive was timed.

**What could be saved.** The flush is 12 calls of `fsync` in a move, and was 10 in the third row: one for the file, and one for each directory above it.
Five of the 12 are repeats, for the state of a TPM 1.2 that is not there. A drive whose flushes are slow may pay for each.
