# Bug 943 (K11): wrong bytes that no check sees

**Open.** A review of Ferry's stated limits listed these. None has been seen, except when planted.

| What passes | What a fix would take |
| --- | --- |
| A page that changes on the destination after it was read back | [Write-protecting the staged copy](../destination-digest.md#what-it-does-not-see), at 0.2 to 0.6 ms of pause for each GiB. A domain's QEMU would need a userfaultfd that libvirt does not give it. That would still not see faulty RAM. |
| Device state, ROMs and video memory | A second save inside the pause. |
| A page of a domain with a balloon that a missed write has turned into zeros | A list of the pages that the balloon has freed, which QEMU does not keep. Without it, a healthy domain would be called `damaged`. |

**Tries.** None of these was built.

**Test.** `TestNoPageChangesUnseenOnTheDestination` is marked.
