# Bug 442: a pause waits while the agent's table of files grows

**Fixed.** Linux doubles a process's table of open files when it is full. In a process with several threads, it then waits for an RCU grace period, and so does every other thread that opens a file meanwhile.
A small program measured 28 and 31 ms for that, at its 256th and 512th files.

A destination's agent gains files with each VM, and opens one in each pause, for the device state. One pause spent 20 ms at that step. We inferred its cause, and did not trace it.

An agent now grows its table to 32,768 files as it starts. The test is `TestAnAgentsTableOfFilesNeedNotGrowInADrain`. [The tails](../tails.md) says how we found it.
