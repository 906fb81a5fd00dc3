# Bug 2173: an unattended fence cuts a drained host, for a VM that had crashed

**State:** fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** A host with a `lost` VM was drained, called safe, and taken into a firmware update. A drain of its rack then cut its power, and booted the VM.

**Cause.** The rule asked the ledger whether the host ran VMs, and the ledger does not know of crashes. It asked only this leader's memory for unmanaged guests, so a new leader saw none.

**Fix.** The host's last answer must have shown a running VM and no unmanaged guest. Each leader stores that for the next, and a restore voids it. At first only polls counted, and the simulation lost a host just after its first VM had booted. The answer to a boot now counts too. A host that a maintenance calls safe is never cut. The boot was [bug 2042](bug-2042-an-evacuation-boots-a-lost-vm.md).

**Cost.** The list of hosts that have vouched grows by up to a name for each host. A host with an unmanaged guest stays on even with `--fence-one-link`.

**Test.** `TestFerryCutsPowerUnaskedOnlyOnProofOfEveryCondition`.
