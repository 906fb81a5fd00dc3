# Bug 397: a drain prefers a host that refuses to one that has just restarted

**Open, and no test is marked for it.** It was found after the code of 0.2.0 was frozen.

`TestADomainThatOneHostRefusesGoesToAnother` has two destinations. One loses its libvirtd, and the other's agent restarts. On a loaded machine the drain then tried only the first, which refused each time,
until the deadline of two minutes. The domain kept running at its source, and the drain exited 1 and named the dead libvirtd.

We infer that the second host was on probation, and that a refusal does not make the first any less sound. The test passes in 78 to 89 s on a quieter machine, which fits a shorter probation that ran out.
For that length we moved it out of the gate, when its length was the symptom.

The likely cure is to rank a host that has just refused a VM below a host on probation.
