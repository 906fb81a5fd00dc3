# Bug 984: a cancelled move is sent to an old agent

**Fixed.** The simulation found it.

**How it showed.** A move was ordered and cancelled while its source was cut off. When the source came back, it got the order with leave to pause the VM.

**Cause.** The agent had no stream for moves, as those of 85a756e2 have not. The controller learnt that only when the cut ended, and sent each order again by itself, but not its cancellation.

**Fix.** A cancelled order is not sent again. That costs nothing.

**Test.** `TestAnOldAgentIsNotSentAnOrderThatHasBeenCancelled`.
