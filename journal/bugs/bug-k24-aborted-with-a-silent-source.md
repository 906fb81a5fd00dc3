# K24: a move that never began is called aborted, although its VM may have died

Fixed. An independent review of the stated limits listed it, as the rest of bug 278.

**Cause.** Only a move that had begun became `unknown` if its source was silent.

**Fix.** A move by hand that is given up before it begins is `unknown` too, if its source does not answer.

**The rest.** That outcome was never revised, since no attempt remained to follow. Any leader now corrects such a task once the VM's state is known: to `aborted` if the VM kept running, and to `lost` if it did not.
`TestAMoveThatNeverBeganIsCorrectedOnceItsSourceIsBack` failed without that. It costs a look at each such task in the sweep for memory checks.

**Test.** The story of a silent source in `reconcile_test.go`, which had required `aborted`.
