# Bugs 507 and 551: a stopped VM's move lacks a live move's guards

Fixed. Three independent reviews found 507, and a review of the design found 551. Neither took a fault.

- **507.** `virsh attach-disk --config`, `desc` and `autostart` succeeded while a stopped domain's disks were copied. The drain exited 0, and the new host had none of those changes.
- **551.** The copy ignored `--bandwidth`, `ferry pause`, the removal of a required label, and `ferry vm delete`.

The cause is the same. The copy is neither a move in the ledger nor an attempt of a job, so all its premises were checked once, at the offer.

## The fix

- Just before its label becomes `leaving`, the source reads the VM's record again. For a domain it then bars edits, describes the domain again, and compares that with its offer.
  A difference ends the attempt, and the next attempt takes the edit along. The bar ends with any label that shows how the move has ended, also after the agent has restarted.
- The source reads the autostart flags just before it undefines the domain, and the controller carries them to the destination with the last label.
- The controller checks the record, the labels and both hosts before the copy, every second, and last before the destination's copy becomes the true one.
- A copy books its rate from its job's cap, and does not begin while the job is paused. A new cap stops it, and it begins again with what is missing.
- A deletion or a release stops the copy first, and keeps another from beginning.

## What failed

The first try barred the autostart flags too, with a directory in the place of each link. libvirt 9 then left the flag as it was, and `virsh autostart --disable` still exited 0.
That would have lost the change just as silently.

## What it costs, and what is left

- An edit during the copy makes both hosts read the disks again. After three such attempts the drain tries another host.
- Under a cap, a job runs only as many copies at once as fit in the cap at their full rates, and at least one.
- A change of an autostart flag is still lost if it falls between the two calls that read it and undefine the domain, or if the source's libvirt is down when its copy becomes a spare.
- The copy for `--if-stuck restart` is not capped, since its VM is down until the copy ends.

## The tests

`TestNoEditOfAStoppedDomainIsLostInItsMove` and `TestTheCopyOfAStoppedVMObeysOrders`. Each failed without the fix, in one run.
