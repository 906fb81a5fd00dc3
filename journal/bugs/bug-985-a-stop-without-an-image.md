# Bug 985: a stop spoils a transient domain's definition if an image is away

**Fixed.** An independent review of the latest fixes found it. It came with the fix of bug 810.

**How it showed.** A transient domain's CD had been renamed when `ferry vm stop` came. The domain never started again, even once the CD was back.

**Cause.** The stop saved a definition that listed the missing image as a file with no path, and every boot refused that.

**Fix.** A missing read-only image is left out of the list, and its error keeps the domain on its host. A missing writable image is listed by its path. That domain could not start again until [bug 1005](bug-1005-a-transient-domains-replaced-image.md) was fixed.

**Test.** `TestATransientDomainStartsAgainOnceItsCDIsBack`. The review's script failed without the fix. Another review saw the test do so too: the start exited with 3.
