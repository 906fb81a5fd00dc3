# K40: a guest's console gives orders to the operator's terminal

Fixed. A review of Ferry's stated limits listed it.

**Cause.** `ferry vm console` passed on every byte. A guest could write the clipboard, or set a title and have some terminals type it.

**Fix.** On a terminal, only text and a list of sequences pass: those that draw, set a mode, or ask where the cursor is. A pipe with `--attach` still gets every byte.

**Cost.** A guest cannot set the title or draw images, and bytes that are not UTF-8 are left out.

**Tests.** `TestAGuestCanOnlyDrawOnTheTerminal`, and a step of `TestAConsoleOnATerminalFollowsItsGuest`.

**Without the fix.** An independent review let every sequence pass, and the first test failed. With the filter never put in place, the second failed on the clipboard.
