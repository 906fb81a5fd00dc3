# Bug 2121: Ferry thaws a freeze that a backup has made round the new host's door

**State:** fixed for a freeze of up to two minutes.

**How it showed.** Bug 1460 left this case, and an independent review of the known bugs ranked it among the worst. A manager that reaches libvirt by TCP froze a guest just after its move, and Ferry thawed it.

**The cause.** Only the door's note tells a freeze of this host's from one that came with the guest. Neither libvirt nor the guest's agent records when a freeze began.

**The fix.** On a host with a way round its door, a freeze of unknown origin gets the two minutes that it would get on the source. Ferry thaws the guest only if it is frozen throughout.

Asking sooner after the guest's resume was considered, and would only have narrowed the race.

**The cost.** On such a host, a guest that has come frozen stays so for two minutes.

**Test.** `TestAMoveLeavesNoGuestFrozen`.
