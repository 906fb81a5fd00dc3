# Bug 2045: a fence agent's failure hides its cause

**State:** fixed.

**Found by.** An independent review of the design.

**How it showed.** For a refused connection, both the error and the log said only "Please use '-h' for usage".

**Cause.** Ferry kept the last line, and ClusterLabs' agents end most failures with that one.

**Fix.** Ferry quotes the last three other lines, and logs them for an agent that hangs too. An unattended fence logs them, and leaves them out of its event: an event is short, and must have room for the operator's command. They also have the time of day, which made each repeated refusal seem new.

**Cost.** None.

**Test.** `TestAnAgentsErrorShowsItsCauseAndNoSecret`.
