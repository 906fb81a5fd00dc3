# Bug 401: a domain's retry does not find its spare

Fixed. `localvm.TestASpareOutlastsTheClearingUpAfterItsMove` checks it.

**How it showed.** `TestALatePauseOfADomainSendsOnlyWhatHasChangedAgain` failed about once in 24 runs: the retry sent the whole memory again. The destination had saved 28 MiB as a spare, and 0.3 s later had none. Only time was lost.

**The cause.** Once a second, an agent clears up after domains that have not stayed. It keeps other copies away meanwhile by reserving the VM's name, and any reservation freed a spare of that name which it could not use.
The spare was lost if that round fell between one attempt's abort and the next one's start.

**Wrong guesses.** We suspected that the copy's label changed before the spare was made, or that a lack of room evicted the spare.

**The fix.** Reserving only a name leaves spares alone. A controller's question before a boot or a deletion still frees the VM's spare.
