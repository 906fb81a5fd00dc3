# Bug 781: a control plane in adopted domains does not come back

**Fixed.** A review of Ferry's stated limits listed it as K43.

**Cause.** After a host boots, [its adopted domains wait for a controller](../evacuation.md). A domain that runs the store then waits for itself. Only the manual warned of that.

| Option | Result |
| --- | --- |
| **Refuse to adopt a domain that has a member's address** | Built. |
| **Refuse a domain that has a MAC of the leading controller's machine** | Built later. It needs no address. The machine's UUID would be surer, but only root can read it. |
| Let domains start after a timeout | Not built. A host cannot tell a control plane that is down from one that has evacuated it and is out of reach. |
| A policy that exempts a domain from both the hold and evacuations | Not built. It would let such a domain migrate, but is a new feature. |

**The rest.** Each store member and controller now [publishes its address and MACs](../positive-reports.md). Ferry still looks only at the adoption, and cannot know a daemon that has not run for an hour.

**Cost.** Such a domain is moved with `virsh`.

**Test.** `cli.TestNoDomainThatRunsTheStoreIsAdopted` failed without the fix. `provision.TestAControllerDoesNotAdoptItsOwnDomain` covers the second refusal. `cli.TestNoDomainThatHasAControllersAddressIsAdopted` was marked to fail. `cli.TestNoDomainThatHasAStandbysCardIsAdoptedUntilThatHasRetired` covers the published MACs. No test runs a control plane in a domain.

**Without the fix.** An independent review took the comparison of MACs out, and the second test failed. That test supplies the controller's cards itself. `TestNoDomainThatHasTheControllersCardIsAdopted` now gives a lab's controllers a domain's MAC, and fails if the adoption does not look.
