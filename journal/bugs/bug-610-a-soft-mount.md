# Bug 610: a guest boots or arrives on a soft mount

Fixed. A review of Ferry's stated limits found it by reading.

A mount with `soft` or `softerr` fails a write that its server may still carry out. The guest repeats the write and goes on, and the first try can then land on top of a flushed one.
`ferry doctor` failed such a mount, by a rule of its own. The agent's checks shared only the rules about locks.

The rule is now in `disk/fence.go`, and the doctor calls that. It refuses a guest's boot. It also refuses the move of a running guest or domain from a hard mount to a soft one, in the dry run too.

A first try refused every arrival. A fleet that mounts `soft` everywhere could then not have drained one host in order to remount it. So the source says whether its own mount is hard, and a VM that already runs on a soft mount may go anywhere.

It costs such a fleet its guests' boots until a host is remounted, and SMB is `soft` by default. Ferry does not check the mount when a domain boots.

`TestNoGuestBootsOnASoftMount` covers the checks, with a described mount. No test takes a whole move to such a mount, and none has run against an NFS server.
