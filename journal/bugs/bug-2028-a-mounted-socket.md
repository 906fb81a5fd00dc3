# Bug 2028: an agent's restart cuts off a container that has mounted libvirt's socket

**State:** fixed.

**How it showed.** Two independent reviews mounted the socket's file into a manager's container. After the agent had restarted, the manager got "Connection refused" for good.

**The cause.** Each agent starts its own door, which had a new socket. The mount kept the old one.

**The fix.** The agent copies the listener from the last door's restart loop (`pidfd_getfd`), and gives it to the new door under a new name. Asking the old door for it would not have worked in the upgrade from a door that knows no such request.

An earlier door that still has clients keeps that listener open, so a successful `connect` no longer shows that a door accepts. The agent therefore watches a pipe that only its own door and loop hold.

If the door and its loop are killed together, the socket is gone, as it is when libvirtd restarts without systemd's socket. The container must then restart.

**The cost.** An agent reads each process's command line once as it starts.

**Test.** `TestATiedDomainAndAMountedSocketOutlastTheirDoor`.
