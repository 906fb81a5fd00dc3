# Bug 552: an orderly restart of libvirtd in the pause keeps the guest paused

**State:** fixed.

**How it showed.** An independent review of the connector to libvirt sent SIGTERM to a source's libvirtd in the pause. The guest stayed paused until libvirtd was killed, for which systemd waits 90 s. A destination's libvirtd hung likewise in mid-copy.

**Cause.** libvirtd ends the threads that serve its domains' monitors, and then closes its clients' connections. Closing that of a move's job makes it wait for a monitor. It still holds that monitor, so the keeper cannot resume the guest in its place.

**Fix.** A keeper whose domain is in a move watches a libvirtd that has hung up. If its threads show that it is stopping, and it has not exited half a second later, the keeper kills it (`endIfStuck` in `vm/domain/daemon.go`).
The test of the threads spares a libvirtd that has only dropped one client. All else is as after any death of libvirtd.
The first version looked only for the end of the domains' threads. The test showed that a destination's libvirtd can also hang while it waits for one of them.

**Cost.** The guest is paused for that half second more. Ferry kills a daemon that is not its own, though only one that was ending, and so cuts short any call that it was still finishing. It goes by the threads' names, which libvirt 9 and 11 share.

**Test.** `TestALibvirtThatIsStoppedInAMoveEndsAndKeepsNoGuestPaused`.
