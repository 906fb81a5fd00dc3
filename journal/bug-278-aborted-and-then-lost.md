# Bug 278: a move is called aborted after its VM has died

Open. A job says `aborted` once the destination has dropped its copy, even if the source is silent. That word promises a VM that runs on its source.

## The problem

The audit once got `aborted` and then `lost` for one job. Its record shows that the source lost power 6.5 s before the first answer. `Attempt.cannotGoOn` proves only that the VM
was not handed over. When the source came back empty, the job was revised. The command's text says only that the VM "stays" on its host, but a script sees the outcome alone.

`TestAMoveWhoseVMHasDiedIsNotCalledAborted` shows it. The job could say `unknown` while the source is silent, which Ferry already corrects later.
