# Bug 921: an accepted move is given up at once, because compression is not counted

**Fixed.** We found it while measuring the rest of [bug 178](bug-178-passes-that-gain-nothing.md). It needs no fault.

**How it showed.** A domain's move over 100 Mb/s was accepted with an estimate of 16.6 s and a deadline of 28 s. After 0.3 s it ended with "the move could not start in time to meet the deadline".
A deadline of 25 s did the same. With two minutes, the move took 10.8 s.

**Cause.** The estimate counts on compression. The check that gives up a waiting move did not, and so thought that this one needed about 37 s. By reading, it could likewise leave the last large VM of a drain behind.

**Fix.** That check divides the move's time by what compression gains on its path (`Transfer.LeastTime`). A move that then gets too few cores is still given up by its source, or at its deadline.

**Afterwards.** Two such moves with 28 s committed in 10 s each.

**Cost.** A move that only just fits may now start, and be aborted later.

**Test.** `TestAMoveThatFitsOnlyByCompressionIsStarted` failed before the fix.
