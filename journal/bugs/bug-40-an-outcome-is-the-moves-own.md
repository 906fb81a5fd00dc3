# Bug 40: `committed` is said of a VM that runs nowhere, and `aborted` of one that died

**State:** fixed.

**How it showed.** A move exited 0 over a second after its destination had lost power. A VM that died and was booted elsewhere was `committed`, and a
move that had settled was `aborted` because its VM was then started on another host. A return that a drain cut short at 0 of 8 VMs was `committed`.
A VM that died in mid-copy had the events `aborted` and `refused`.

**Cause.** Outcomes were inferred from where the record pointed, or from the source's old word. A return's VMs did not count once their homes were held.
The source looked for its copy's death once, before the keeper had noticed it.

**Fix.**

- An attempt remembers what the ledger has shown of that very move, and goes by that. If the record was replaced while the move was open, the VM is `lost`.
- A move that the ledger has not settled is `committed` only if its destination, asked at that time, runs the VM. Otherwise it is `in-doubt`.
- A VM that was booted where its job wanted it has not moved: a move calls it `lost`, and a drain skips it. One that was there already must be running.
- A VM that a return was accepted for, and must then leave away, is `aborted`.
- The open move of a VM that is lost is given to no later job, and gets no second notice or outcome.
- A source whose hypervisor is exiting waits for the keeper, and reports `lost`.

**Cost.** A move that fails on its own host for any other reason is reported 100 ms later. A return that is cut short exits 1.

**Tests.** `TestTheLedgerCorrectsTheFinalReport`, `TestReview` and `TestStories` in the packages of `controller/jobs`, `TestAMoveWhoseVMHasDiedIsNotReportedAsAborted`,
`TestAReturnThatADrainCutsShortIsNotCommitted`, and the simulation's rule `outcome`.

An independent review killed, crashed, froze and cut off a move's source, and then its destination, at each of five phases, and found no wrong outcome.
