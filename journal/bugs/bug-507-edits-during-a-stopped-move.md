# Bug 507: a stopped domain's move drops confirmed edits

Fixed. Three independent reviews found it, with no fault.

**How it showed.** `virsh attach-disk --config`, `desc` and `autostart` succeeded while a stopped domain's disks were copied. The drain exited 0, and the new host had none of those changes.

**Cause.** The copy is neither a move in the ledger nor an attempt of a job, so all its premises were checked once, at the offer.

## The fix

- Just before its label becomes `leaving`, the source reads the VM's record again. For a domain it then bars edits, describes the domain again, and compares that with its offer.
  A difference ends the attempt, and the next attempt takes the edit along. The bar ends with any label that shows how the move has ended, also after the agent has restarted.
- The source reads the autostart flags just before it undefines the domain, and the controller carries them to the destination with the last label.

## What failed

The first try barred the autostart flags too, with a directory in the place of each link. libvirt 9 then left the flag as it was, and `virsh autostart --disable` still exited 0.
That would have lost the change just as silently.

## What it costs, and what is left

- An edit during the copy makes both hosts read the disks again. After three such attempts the drain tries another host.
- A change of an autostart flag is still lost if it falls between the two calls that read it and undefine the domain, or if the source's libvirt is down when its copy becomes a spare.

## The test

`TestNoEditOfAStoppedDomainIsLostInItsMove` failed without the fix, in one run.

**[The door](../door.md) closes the first of those two cases.** It holds each change back from the reading of the flags until the domain has been undefined. No test aims at that instant.
Its first version refused the flag for as long as edits are barred, which failed the test above: that needs the flag to be carried.
