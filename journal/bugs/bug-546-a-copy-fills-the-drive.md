# Bug 546: a prepared copy fills the destination's drive

Fixed. An independent review of local disks found it. A guest went on filling its sparse disk under a prepared drain. The destination's free space fell from 5.3% to none, and another guest there stopped in `disk-error`.

Only `findRoom` kept the headroom of 5%, once, when the copy was accepted.

Each write to a copy is now followed by `fstatfs`. If the drive is within its headroom, and the file has grown by over 1 MiB since the attempt began, the attempt ends.
A check in each round would have come too late, since one round can be of any size. A return that only overwrites its spare still works on a drive that is nearly full.

The partial copy stays as a spare, and the next attempt is refused until there is room. Ferry does not delete it when the host's own guests take the headroom later: it may be all that lets a VM come back to a full host.

It costs one system call for each write, of up to 256 KiB.

`TestACopyThatGrowsWithItsGuestLeavesTheHeadroom` failed without the fix. `TestASpareIsOverwrittenOnADriveThatIsNearlyFull` guards the exception.
