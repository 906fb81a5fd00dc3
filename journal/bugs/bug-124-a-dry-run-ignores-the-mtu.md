# Bug 124: a dry run ignores the MTU

**State:** fixed.

**How it showed.** An independent review gave a tenant an MTU of 8000, and a rack's hosts one of 1600. The dry run of a move there said `planned`, and the move was tried until its deadline.
A drain gave a stopped VM of that tenant to such a host, which then refused to start it.

**Cause.** A host checked the MTU only when it made a port.

**Fix.** It also checks when it is asked whether it can run a VM. For a network with more than the default MTU, a plan asks about stand-ins too, and a drain asks before it gives away a stopped VM.
If 64 hosts, or all that are open, refuse a stopped VM, it stays where it is, and the drain says so.

**Cost.** One call for each such stopped VM and host. As with other obstacles, a host that does not answer the question is taken to have none, and an older agent names none.

**Tests.** `TestAHostWhoseLinkIsTooSmallIsGivenNoVM`.

**Tried again.** An independent review repeated the case, and drained running and stopped VMs of such a tenant into a fleet where one host could carry them. All went to that host.
`ferry vm create` and `ferry vm start` still choose a host without asking it, and so may fail, naming the MTU, though another would do. `--at` is the way on.
