# Bug 494: the judge expects a VM that has made room to go back

Fixed. `TestTheJudgeLetsAVMStayWhereItHasMadeRoom` checks it. An independent review found it in 3 of 35 generated scenarios with full fleets.

**The cause.** A VM that moves to make room stays on its new host. The lab's judge took the host on which a VM booted for its home, unless a step had named the VM.
So a later drain and return of that first rack failed the run, although the drain never took the VM away.

**The fix.** That check leaves out each VM that has had an extra move. The judge therefore no longer notices a return that forgets such a VM.
