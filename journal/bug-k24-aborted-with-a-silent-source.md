# K24: a move that never began is called aborted, although its VM may have died

Fixed. An independent review of the stated limits listed it, as the rest of bug 278.

**Cause.** Only a move that had begun became `unknown` if its source was silent.

**Fix.** A move by hand that is given up before it begins is `unknown` too, if its source does not answer.

**Cost.** That outcome is not revised, since no attempt remains to follow. `ferry vm list` shows the VM's state once its host is back.

**Test.** The story of a silent source in `reconcile_test.go`, which had required `aborted`.
