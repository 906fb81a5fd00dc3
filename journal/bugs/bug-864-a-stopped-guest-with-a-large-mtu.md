# Bug 864: a drain leaves a stopped guest that has a local disk and a large MTU

Fixed. It was a lead of an independent review of the promises.

**How it showed.** In a test of the controller, every host refused the guest.

**Cause.** To check its MTU, a host was asked whether it could run the guest, and objected to the missing disk.

**Fix.** That answer does not count if the guest's disks are local. Their offer checks the MTU too.

**Cost.** One more call after each such refusal.

**Test.** `TestADrainTakesAStoppedGuestWithALocalDiskAndALargeMTU` failed without the fix.
