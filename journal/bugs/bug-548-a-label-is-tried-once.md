# Bug 548: one failure to use a label is final

Fixed. An independent review of the core found both halves, with an agent that ran out of descriptors for a moment.

A destination that could not read its label after the commit destroyed its healthy copy, and left the VM in doubt. It now tries again for a minute if the system has failed, and gives up at once only if the label refuses.
The guest is paused meanwhile, as it would be in doubt.

A source that could not take its disk back after an abort never tried again, and the disk kept its hidden name. The agent now looks every two seconds for a disk that is still offered although its VM runs there, in no move.
The same loop repeats the removal of a domain's log of writes, which was also tried only once.

`TestALabelIsTriedAgainUnlessItRefuses`, `TestADiskIsTakenBackOnceItsLabelCanBeWritten` and `TestALogThatCannotBeEndedIsTriedAgain` show it.
The last two failed without the fix. None has been repeated under load.
