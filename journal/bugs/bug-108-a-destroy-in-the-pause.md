# Bug 108: a domain that is destroyed in its pause runs on at the destination

**State:** fixed.

**How it showed.** An independent review found it. `virsh destroy` came on the source after the guest had been sent, and before it was released. It said "destroyed", and the move was committed.

**The cause.** That command waits for no job. It sends SIGTERM, which a sealed QEMU does not obey, and the keeper released the copy without looking.

**The fix.** The keeper refuses the release if a SIGTERM waits for QEMU, or if libvirt has said that it has destroyed the domain. QEMU then goes on and obeys, and the domain is `stopped`. A QEMU that has only crashed by then is still released, which saves its guest.

After the release the guest is the destination's, and may already run there. The command then ends only the paused copy that is left behind, and [the guide](../../docs/libvirt.md) says so. Passing it on would destroy a running guest whenever somebody cleared such a copy away.
We see no fix for that. Both wishes reach the source as the same signal, and libvirt calls no hook that could refuse the command.

**The cost.** The keeper reads one file of `/proc` in the pause.

**An independent review** repeated the first case, held the pause until libvirt had sent SIGKILL, and killed the keeper or libvirtd after the command. The guest never ran on the destination. If libvirtd dies, the command fails, QEMU still ends, and the domain is `lost`.

**Tests.** `TestADomainThatIsDestroyedInThePauseRunsNowhere`.

**The rest is closed by [the door](../door.md).** A destroy after the release still ends only the old copy, but now fails and names the new host (`TestADestroyThatEndsOnlyTheOldCopyIsNotConfirmed`).
