# Bug 508: a power cut after a live move loses the TPM and the UEFI variables

**State:** fixed.

**How it showed.** An independent review of local disks cut a destination's power 5 s after a drain. The TPM's file was empty, a UEFI variable had gone, and the domain could not start. Both had been durable on the source.

**Cause.** QEMU's stream carries both. swtpm writes its file as the stream is loaded, and QEMU writes the variables when the guest first runs. Nobody flushed them, or the directories that libvirt had made for them.

**Fix.** The keeper notes those files, and flushes each with all the directories above it once the guest has run (`vm/libvirt/arriving.go`).
Until then it does not vouch for the copy, and leaves no note of a stop. So the move cannot settle, and the source keeps its own files. A flush in the pause would be too early for the variables.

**Cost.** The move of such a domain settles a few flushes later. Its pause is no longer. While the destination's libvirtd is down, it does not settle.

**Test.** `TestUEFIVariablesAndATPMOutlastAPowerCutAfterALiveMove`, whose power cut drops what has not been flushed.
