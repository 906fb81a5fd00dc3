# Bug 268: a preparation waits for an agent that cannot copy a domain ahead

**State:** fixed.

**How it showed.** An independent review prepared a drain of a host with an older agent. The job promised a copy of its domain, and stayed at 0% until its deadline.

**Cause.** By reading: a domain's profile says whether its agent has [the relay](../relay.md), and the controller's cache had kept the profile from the domain's last host.

**Fix.** A domain's cached profile counts only on the host that measured it.

**Test.** `TestADomainsProfileDoesNotFollowItToAnotherHost`.
