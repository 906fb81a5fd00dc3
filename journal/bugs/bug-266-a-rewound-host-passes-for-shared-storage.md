# Bug 266: a rewound host's old disk passes for shared storage

**State:** fixed.

**How it showed.** An independent review drained a stopped VM away, ran it, and gave its first host its old drive back. The return then said "back home" and copied nothing.
The only true disk stayed on a host that a later drain called empty.

**Cause.** The home host found a file with the VM's ID at the disk's path, and Ferry took that to mean that both hosts share the disk.

**Fix.** A disk on a local file system is shared only if both hosts find the same label beside it. Otherwise the old file is in the way, and the VM stays.
A start also keeps a VM on the host whose label is `live`, because a rewound host would boot its old copy if the VM had never shut down since.

**Test.** `TestARewoundHostsOldDiskIsNeverTakenForTheTrueOne`.
