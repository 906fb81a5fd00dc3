# Bug 151: a domain that starts with an edited interface is listed as stopped while it runs

**State:** fixed.

**How it showed.** An independent review isolated the port of an interface that was on a tenant's network, and started the domain again. It ran with no network, and was listed as `stopped`. The audit was clean, and `ferry vm delete` said that it was deleted.
After a release it still had no network.

**Cause.** Ferry could not take the domain back, and said so only in its log. The list, the audit and the deletion went by the record.

**Fix.** The leader remembers that failure, lists the domain as `unplugged`, and names it in the audit. A deletion is refused for a domain that libvirt has started again on its host, unless a move of it is still open.
A release is refused while such a domain runs with an interface that only libvirt can put back: Ferry would return it to its bridge without its isolation, VLAN or limit.

**Cost.** Such a domain must be shut down before it is released. As after any restart, it is listed as `stopped` for the seconds until the leader has tried to take it back.

**Test.** `TestADomainThatStartsWithAnEditedInterfaceDoesNotPassForStopped`.

**Checked.** An independent review removed one of two joined interfaces, and started the domain again. It was listed as `unplugged`, the audit named it, and a release gave the other interface back to its bridge.
With an isolated port the release was refused. By reading, a domain that is started with `--paused` is still listed as `stopped` until it is resumed.
