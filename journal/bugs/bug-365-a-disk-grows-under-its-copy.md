# Bug 365: a raw disk that is grown under its prepared copy arrives at its old size

**State:** fixed. An independent review found it, and it was never in a release.

**Cause.** The destination cut the size down to what was offered, and a round without writes told it nothing.

**Fix.** Any other size ends the attempt, and the source asks once more before it leaves.

**Test.** `TestADiskThatIsResizedUnderItsCopyDoesNotLeave`.
