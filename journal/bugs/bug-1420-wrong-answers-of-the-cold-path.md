# Bugs 1420 to 1425: six wrong answers of the cold path

Independent reviews had listed the first five. Each test below failed without its fix.

## 1420: a drain reboots a VM on its own host

Fixed. If the source's agent restarted during a restart's copy, the first failure ruled the destination out. The next try could not measure the disks,
and took that for nothing to copy. The VM booted at home, "because no other host would have it".

`diskmove.HostError` now says which host has failed a call. A failure of the source rules out no destination: the restart waits while the source is silent,
and gives a source that answers ten tries. After those, the drain names the source's error. Passing the error on was not enough, since each try still used up a host.

Tests: `TestARestartOutlastsARestartOfItsSourcesAgent` and `TestAVMWhoseDisksCannotBeSentRunsAgainAndItsDrainSaysWhy`.

## 1421: a drain is accepted although a guest's disk cannot follow

Fixed. This is the rest of [bug 805](bug-805-refused-while-an-agent-restarts.md). Once the wait for a silent source was over, an objection that named the guest's disk was ignored.
A new order is now refused for that guest, until the agent answers or the order has `--partial`. No restart is planned for it, since it may be able to move live.
A guest that its destination accepts is not refused, and neither is a schedule, which was checked when it was accepted. No objection's text is read any more.

Accepting the drain with a warning was considered. A script would still have taken that for a yes.

Test: `TestNoDrainIsAcceptedOnAGuessThatAGuestsDiskWillFollow`.

## 1422: a linked clone loses its base

Narrowed. These are the rests of [K6](bug-k6-an-overlay-of-no-vm.md) and [bug 762](bug-762-a-neighbours-stalled-share.md). The search for overlays now covers the shares in `guest-dirs`, after the drives.
A VM's qcow2 image whose share has stalled, and whose header the host has never read, now keeps stopped VMs' disks on that host. An image that has been read once holds up only its own bases, as before.

An overlay of no VM is still missed on a stalled share, or beyond the search's 3 s. Refusing then would keep every stopped VM on a host with one dead or large share. One outside `guest-dirs` is a premise.

Test: `TestATemplateStaysWithACloneOnAShareThatNoDefinitionHasShown`.

## 1423: a guest that shut down is listed as lost

Fixed for a keeper that dies between ending QEMU and writing its note ([K22](bug-k22-a-power-off-between-two-keepers.md)). It now writes the note first.

A full disk and a reboot still lose the note ([bug 564](bug-564-a-shutdown-on-a-full-disk.md)). A file reserved at each launch would close that, except on a file system that copies on write.
It was not built, because it puts a write to the host's disk into the staging of every move.

Test: `TestQEMUOutlastsItsGuestUntilTheShutdownIsNoted`.

## 1424: a reboot onto another host leaves a domain off

Fixed. This is a rest of [bug 801](bug-801-a-reboot-leaves-a-domain-off.md). A destination looked only for what the source had. Before a reboot or a restart, it now also looks for the essentials that the source lacks.
A start or an evacuation does not ask this, since no running guest is at stake, and a libvirt hook may create the bridge. Only a boot shows whether QEMU accepts a definition.

Test: `TestADomainIsLeftRunningIfItsHostLacksWhatItsNextBootNeeds`.

## The rest of 539 is a premise

[Two guests can send the same frames](bug-539-a-spread-group-boots-together.md) while only one of them serves, so no host can know when a restarted VM is ready.

## 1425: a restart in a short window ends `unknown` on a busy host

Fixed. The gate found it, in `TestNoDomainIsShutDownForARestartIfItsDiskCannotFollow`. A guest that ignored its power button was given all of a short window but 5 s.
The checks, the copy and the boot took just over that, and the drain ended `partial` as the VM came up. The boot now also gets half of what the window has to spare, up to 10 s.
The least grace and the least window are unchanged. Test: `TestAGuestThatIgnoresItsPowerButtonLeavesItsBootSomeSlack`.
