# Bug 262: a domain moves to a host that has an old saved image of it

**State:** fixed. The dry run and the move [refuse such a host](bug-169-what-a-domain-takes-from-its-host.md#bugs-261-and-262-what-the-first-list-missed).

**How it showed.** An independent review copied a domain's `virsh managedsave` image to another host, ran the domain on, and moved it there.
The dry run and the move passed. The next `virsh start` restored the old memory over the newer disk, which can corrupt a file system.
`libvirt-guests` leaves such an image if a host shuts down, and the domain is then started elsewhere.

**Cause.** Nothing on the destination looked for the image. libvirt finds it by the domain's name, even if the host had no definition before the move.

**Test.** `TestNoDomainMovesToAHostThatWouldRestoreItsOldMemory`.
