# Bug 397: a drain prefers a host that refuses to one that has just restarted

Fixed. `TestADomainThatOneHostRefusesGoesToAnother` showed it on a loaded machine.

**How it showed.** One destination lost its libvirtd, and the other's agent restarted. The drain tried only the first, which refused each time, until the deadline. On a quieter machine the test took 78 to 89 s.

**Cause.** A placement ignores the backoffs of paths if that keeps VMs off hosts that keep failing. A host that refuses every move still answers its polls, so it counted as sound, and always won.

**Fix.** In that comparison, a host that has failed a VM twice is no better for it than one that keeps failing.

**Cost.** Such a VM may go to a host on probation.

**Test.** A case of `TestStories`.
