# The rest of bug 671: a host that is declared down is removed while it runs a VM

Fixed. An independent review left it as a lead.

**Cause.** `ferry host remove` took a host that is declared down to be past asking, although it had just answered.

**Fix.** The copies of any host that answers are checked. It costs nothing.

**Test.** `TestAHostThatIsDeclaredDownIsNotRemovedWhileItSaysThatItRunsAVM`.
