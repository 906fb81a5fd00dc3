# Bug 1004: a touched or absent CD keeps a dead host's domain off

**Fixed.** An independent review of disks and domains found it.

**How it showed.** A shared read-only image was touched or replaced, or was optional and absent. The domain's host died, and no flag booted the domain elsewhere.

**Cause.** The saved definition has each such image's inode and time, and was renewed only hourly. A missing image kept the domain on its host even if it was optional.

**Fix.** The agent looks at those images every 5 s, with the image log, and offers the definition again if one has changed. An optional read-only image that is absent is left out.

**Cost.** One `stat` of each shared read-only image of each domain, every 5 s.

**What is left.** If the image changes in the host's last seconds, or after its death, the domain must still be defined and adopted by hand.

**Test.** `TestAnEvacuationGoesByTheImagesThatADomainHadLast` failed without the fix.
