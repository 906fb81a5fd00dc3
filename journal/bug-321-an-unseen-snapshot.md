# Bug 321: an evacuated domain boots from under a snapshot that Ferry has not seen

Open. `TestNoDomainIsEvacuatedFromUnderASnapshot` shows it.

**The cause.** A dead host's domain boots from [the definition in the ledger](evacuation.md). That lags by a few seconds, or for as long as no controller could reach the agent.
An external snapshot or a block copy in that time sends the guest's writes to another image. The new host finds an overlay that lies beside the old image, and refuses.
It does not find one in another directory or on a block device, and a copy does not name its original at all.

**The harm.** The guest lacks its last writes. It also writes to the overlay's backing file, after which the overlay is of no use.

**A fix** needs the definition saved before libvirt switches images, and libvirt has no hook there. Searching all of `guest-dirs` would narrow the gap, but takes long on large storage.
