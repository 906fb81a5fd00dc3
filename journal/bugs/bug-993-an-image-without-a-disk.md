# Bug 993: a dry run passes an image that the move refuses

Fixed in part. An independent review of local disks found it. A domain had a shared disk, and a read-only seed in its host's own `/var/lib/libvirt/images`. Its drain was accepted, and then failed.

That directory holds other tenants' disks, so an arriving domain may name only the files there that came with its own local disk. The dry run allowed any file that the move would copy.

The dry run now has the move's rule, and its refusal names the setting that allows the file. **Such a domain still needs that setting,** or its seed in `guest-dirs`. To admit it unasked, the destination would have to compare
and remember a set that has no label, which is a change to the exchange that was not tried.

`TestADryRunVetsAnImageThatComesWithoutADisk` failed without the fix. It also moves the domain once the setting is made. The fix costs nothing.
