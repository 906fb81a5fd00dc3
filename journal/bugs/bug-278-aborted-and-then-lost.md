# Bug 278: a move is called aborted after its VM has died

Fixed. A job said `aborted` once the destination had dropped its copy, even if the source was silent. That word promises a VM that runs on its source.

## The problem

The audit once got `aborted` and then `lost` for one job. Its record shows that the source lost power 6.5 s before the first answer. `Attempt.cannotGoOn` proves only that the VM
was not handed over. When the source came back empty, the job was revised. The command's text says only that the VM "stays" on its host, but a script sees the outcome alone.

## The fix

A job that gives up a move which is still open now says `unknown` if the source is silent and has not reported the move's end. The job is revised to `aborted` or `lost` once the source is back. `TestAMoveWhoseVMHasDiedIsNotCalledAborted` failed without that.

Only the word has changed. To have `Attempt.Outcome` return `unknown` was considered, but a job waits for an unknown outcome until its deadline, which is 20 minutes by default.

A move that never began, because its source did not answer, is [K24](bug-k24-aborted-with-a-silent-source.md).
