# Bug 812: an old label holds back a domain whose disk is shared

**Fixed.** An independent review of the fixes to disks and domains found it. A domain had moved with a local disk, which was then copied to a share. After a power cut of the whole site, it did not start while one empty host stayed off.

**Cause.** Its old label made `CheckIsNewest` wait for every host, although no answer could have counted against a domain without local disks. Bug 269's last fix had put that check before autostart.

**Fix.** The check ends at once for such a domain, unless its label awaits the end of a move. That costs nothing. A domain that does have a local disk still waits (K44).

**Test.** `TestAnOldLabelHoldsBackNoDomainWhoseDiskIsNowShared`, which fails with the fix taken out.
