# Bug 668: `host readdress` cuts off the VMs of a prepared drain

**Fixed.** An independent review of the operator's tools found it.

**Cause.** A route is renewed by raising the VM's sequence, which waits for any open move to end. A preparation is an open move that lasts for hours.

**Fix.** The repair frees the prepared copy first, as every other change of a record does.

**Cost.** The copy is made again.

**Test.** `TestAHostsVMsFollowItsNewAddressThoughItsDrainIsPrepared`.
