# Bug 994: a host refuses to boot its own transient domain

Fixed. An independent review of domains found it. `ferry vm reboot` shut down a transient domain whose disk was in `/var/lib/libvirt/images`, or was itself transient. No command of Ferry's could then start it.

libvirt forgets a transient domain, so its next boot uses the ledger's copy of the definition. The host vetted that copy as it vets a stranger's.

A host already notes each transient definition that it describes. A boot on that same host now skips the vetting if the ledger's copy equals the note, byte for byte. Any other text is vetted as before, and so is one that a move hook has edited.
If the host's drive was too full for the note, the boot is still refused, and names the setting that allows it.

That was not enough for a transient disk. A running definition names the overlay that libvirt has made for it, which is gone at the next boot. The saved definition now names the image under that overlay.

`TestATransientDomainBootsAgainOnItsOwnHostWhateverItHas` failed without the fix. It costs one read of a small file for each such boot.

## What a review of the fix found

- The first fix dropped a transient disk's whole chain, so a base that only the definition named was replaced by the header's. Only the overlay goes now.
- A start that failed took the host's note away, and so stranded the domain. The note now stays. The failure still ends the image log, so the next start needs `--new-disk`, which its refusal names.

The test covers both.
