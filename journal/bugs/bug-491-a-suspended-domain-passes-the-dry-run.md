# Bug 491: a suspended domain passes the dry run

Fixed. `TestADomainIsRebootedStoppedAndStarted` checks it.

**The cause.** Only the move itself checked that the domain runs. So a drain was accepted, and then tried the domain every 5 s until its deadline. An independent review found that.

**The fix.** The source names a suspended domain as an obstacle, as it does one with an unplugged interface. The order is refused, with the command that resumes the domain.
