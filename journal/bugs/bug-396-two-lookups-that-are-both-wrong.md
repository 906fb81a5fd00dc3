# Bug 396: two lookups that are both wrong

**Narrowed by a third coincidence, and not closed by design.** The forwarder believes a value only if two lookups in a row find it at the same address.

**How we knew.** On a machine with a load of 130, `TestReplacingEntriesSendsNoFrameToAnotherTenant` saw one frame reach another tenant. It replaces two entries a million times in a few seconds.

**The cause, by reasoning.** The kernel reuses a replaced entry's memory at once, so [one lookup can read another key's value](../forwarder.md). That happened to 46 frames in a run of this test. Two lookups
can both do so, and then agree. If the two are independent, that should fail about one run in 200. We did not reproduce it.

| Option | Result |
| --- | --- |
| Keep the key in each value, or a spin lock, so that updates are made in place | Considered. Either closes the class, but changes tables that a new agent takes over from a running one. |
| Wait for an RCU grace period between updates | Considered. It takes milliseconds, and some updates are in the pause. |
| Three lookups that agree | Considered. It adds half to the cost of every lookup. |
| **Compare the addresses too** | Chosen. The memory must then change hands three times between a lookup and the end of the next. It costs one comparison. |

A real host replaces entries a few hundred times a second at most, where the test replaces 100,000.
