# Bug 150: `ferry vm reboot` shuts down a guest that its host will not boot

**State:** fixed.

**How it showed.** Two independent reviews removed a running guest's kernel or initrd, touched its base image, or replaced its image with a copy. `ferry vm reboot` shut the guest down, failed to boot it, and left it stopped.
With a replaced image, the guest's own disk went with its QEMU, which held the only copy.

**Cause.** Before it stopped a guest, a reboot asked only whether the disk was another VM's. It never asked the host whether it would boot the VM.

**Fix.** The VM's host is asked first. It makes the checks of a move's destination, and those of the disk that only a boot makes. If the host is cordoned, the one that would be chosen in its place is asked too.

**Cost.** One or two more calls for each VM, and a new field in that request, without which an older agent makes only a destination's checks. This is a forecast: a file may change while the guest shuts down, and another host may be chosen by then.

**Test.** `TestARebootLeavesAVMRunningThatItsHostWouldNotBoot`.

**Checked.** An independent review repeated the cases of a removed initrd and a replaced image, which were refused. No ordinary reboot was: of raw, qcow2, overlaid, linked and grown disks, of a group, after a move or an agent's restart, or on a cordoned host.
