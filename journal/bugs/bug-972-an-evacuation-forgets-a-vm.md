# Bug 972: a repeated evacuation leaves off a VM that ran on the dead host

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** An evacuation failed for a locked disk. After a refused `vm start` or a return, its repeat exited 0 with no VM.

**Cause.** A boot was owed only while the VM's record kept its sequence, and both commands raise that.

**Fix.** A refused boot and a reassignment carry the debt over to the new sequence. Owing the boot whatever the sequence was considered: a repeat could then boot a guest that had run since, and powered itself off.

**Cost.** A read or two of the store for each of those.

**A first try** carried the debt only after a reassignment's write. Its test failed once in 20 runs, because the return had ended in between.

**Test.** `TestAnEvacuationOwesABootUntilTheVMHasRun`, which failed without the fix. The review's script passes.

A second try wrote the debt first, but guessed the next sequence wrongly, as a review found by reading. It now takes that from `handover.Reboot`.

**A leader that died just after a refused boot** still lost the debt, because only its memory had the old sequence. The stored goal has it too, so the next leader now carries the debt from there.
`TestAnEvacuationsDebtOutlastsTheLeaderOfARefusedBoot` failed without that.
