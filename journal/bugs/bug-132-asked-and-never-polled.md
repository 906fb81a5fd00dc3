# Bug 132: a host that is asked often never gets its external VMs back

**State:** fixed.

**How it showed.** A soak found it (seed 9100). A host crashed as a VM resumed there, and was back in half a second. Its client, an external VM, stayed disconnected for 15 s, until the run's jobs had ended.

**Cause.** Only a poll reconnects external VMs, or takes back a domain that libvirt has started again. A host was polled once its report was a second old, and any job or command that asked the host made the report new.

**Fix.** Polls keep their own time.

**Cost.** A host that is asked anyway gets one more call a second.

**Test.** `TestAnExternalVMIsReconnectedOnAHostThatIsAskedAllTheTime`.

**Review.** An independent review read the fix, and checked that the test fails without it. The soak's seed was not played again.
