# Bug 1620: a stalled fill stops every start on its host

**Fixed for fills and scans of domains.** An independent review of the fill found it, by stalling a FUSE share under a destination that was reading. A VM with no disk then could not move to that host until the storage was back.

The agent held the image open, and a read that never returned kept it open after the move was cancelled. Each program that the agent starts gets a copy of every descriptor, and closes it in `exec`.
On FUSE, closing sends a flush and waits for the answer, so no keeper could start. A scan of a guest's disks held its image in the same way.

Each image is now read by a child of its own (`vm/diskreader`), as Ceph's already were. The agent closes its descriptor as soon as that child has started. It costs two more copies of each byte, through a pipe.
`TestAViewReadsTheSameBytesAsQEMU` fails if the reading process holds an image.

| Rejected | Why |
| --- | --- |
| Closing the descriptor once a read is slow | A fill that waits for its rate has no read, and a start could come before the timer. |
| Threads with a descriptor table of their own | They would have to drop every descriptor but those that Go's runtime needs. |

The first fix still opened the image in the agent. The review then stalled the share while a scan rested, and the start of the scan's next reader hung with the image open. So the agent
now passes a domain's image as an `O_PATH` descriptor, and the child opens it. `TestAChildOpensItsImageItself` fails otherwise.

The agent still reads the headers of its own guests' images itself. A storage that stalls then has this effect, as it does while the agent has any other file of the share open, such as a revision (`vm/libvirt/revision.go`).

Two cures for the whole class were considered, and not built. One process that starts all others, or one thread with its own table of descriptors, would give no child a copy of the agent's. Either changes how every keeper starts, in every move.
