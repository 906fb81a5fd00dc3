# Bug 22: a source gets root on its destination

**State:** fixed.

**How it showed.** A source plugged an interface with a `<script>` into a domain. At the next move the script ran on the destination as root, so each weekly
drain would spread a break-in. A definition with two `<name>` and two `<uuid>` also passed the check for one domain, and defined another.

**The cause.** The destination handed the source's text to libvirt. Ferry's parser took the last of two elements, and libvirt's the first.

**The fix** is package `vm/libvirt/vet`, which the dry run and the move both use.

1. It parses both definitions, refuses repeated elements where that matters, and gives libvirt only what it has written itself.
2. Only listed elements pass. Any value with a slash counts as a path, and is refused unless a rule says where it may lead. So a later libvirt's new settings can name no file.
3. What libvirt writes as root, such as a console's log, may not be on shared storage, where the source could turn it into a link.
4. libvirt would read each qcow2 header for a backing file, and give that file to QEMU's user. The destination now reads the headers itself, checks the chain,
   and writes it into the definition.
5. Before QEMU gets any of the guest, the keeper checks every file that it has open. That finds an external data file, or an image that became a link after step 2.
6. The paths that the source asks the destination to compare are confined in the same way.

A signed digest of the definition was only considered. The source supplies the text at adoption too, and edits are allowed.

**An independent review found** five more ways in, which are closed too:

- A path needs no slash. `<log file='vmlinuz'/>` in a `redirdev`, or `dev='etc'` for the UEFI variables, named a file in `/` for libvirt to write or give away.
  A setting whose name says that it is a file now needs a rule.
- libvirt copies some values into QEMU's options as they are. The firmware's entry `,file=/etc/passwd` gave the guest any file that QEMU's user can read,
  such as another domain's disk. A comma is now refused, except in lists of numbers and in texts that libvirt escapes.
- An `<interface>` with no type is of type `user`, and so reached the host's own services.
- A `direct` interface could sit on another guest's TAP.
- Step 5 passed files without a name, and all in `/var/lib/libvirt/qemu`. So an image's data file could be another guest's memory, by way of `/proc`, or
  its keys. Now only what QEMU has mapped or cannot read passes as its own.

**A source could also name any network disk, with any of libvirt's secrets.** The destination would connect from its own address, and give the guest another tenant's volume, or show a password to the source's own server.
Each server's URL, each pool on the network and each secret must now be in `domains-may-use` (`vet/network.go`). So must images whose headers Ferry cannot read, and a header may name no URL as its data file.

**The refusal of commas was too wide.** SELinux's label of a running domain has one, as in `s0:c392,c662`, so every domain on such a host was refused. libvirt chooses a dynamic label anew, and it now passes: `TestWhatOrdinaryDomainsHave`. A later review read that, and found that a static label is still refused.

**What no check of a definition can close.** libvirt opens files by their paths. A host that replaces an image by a link at the right moment can still have libvirt
give the link's target to QEMU's user, although step 5 then ends that QEMU. Any host that shares the storage can do the same at every `virsh start`, with or
without Ferry. The mount option `nosymfollow` stops both, and the threat model says so. Such a host can also
write any backing file into an image's header, which libvirt reads at the next `virsh start`, unless the persistent definition has the chain. And it can change a header after the check, since QEMU reads that itself.
A review did so with a data file's URL. Debian's QEMU 7.2.22 takes that name for a plain path, as QEMU has since the fix of CVE-2024-4467, and step 5 covers paths. An older QEMU would connect.

A source can also choose its destination, by needing a bridge that only one host has. A planner must respect what a domain needs, so the threat model's
sentence that denied this is corrected, and the review's test of that sentence was not kept.

**The cost.** A domain with other parts, paths, network disks or secrets no longer moves until the operator allows them in `domains-may-use`. A qcow2 image must name the format of its backing file.
A dry run carries both definitions, which is about 20 KiB for each domain.

**The tests:** `TestASourceCannotRunAProgramOnItsDestination`, `TestASourceCannotReadAFileOfItsDestination`, `TestASourceCannotReadAnotherGuestsMemory`, `TestADomainFromVirtInstallMoves`, and the stories in package `vet`.

**The mount options are checked.** A review of Ferry's stated limits saw that `nodev`, `nosymfollow` and `rp_filter` were only advice. `ferry doctor` now names each share and each bridge that lacks one.
It warns and does not fail, since the previous release's guide mounts without `nosymfollow`, and its steps depend on the doctor's exit code. That option also rules out base images that are links.
The tests are `TestSharedStorageNeedsNodevAndNosymfollow` and `TestABridgeNeedsAStrictSourceFilter`. No guest has been run on such a mount.

**Without the fix.** An independent review made each of the doctor's two checks accept anything, and each test failed. Neither test runs the doctor, so `TestTheDoctorNamesAShareThatFollowsLinks` now does, and fails if the share is not checked.
No test shows that the doctor calls the check of bridges.
