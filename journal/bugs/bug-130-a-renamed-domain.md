# Bug 130: a renamed domain is adopted "on your own network", and is on none

**State:** fixed.

**How it showed.** An independent review found it. A domain on a tenant's network was shut off, renamed with `virsh domrename`, and started. `ferry vm adopt` took it under its new name, and said that its interface was on the operator's network. It was on no network, and `ferry audit` exited 0.

**The cause.** The hook keeps interfaces off their bridges by the domain's UUID, and Ferry takes a domain back by its name. An adoption also replaced the hook's list of interfaces without giving back the bridges of those that it dropped.

**The fix.** `ferry audit` names a domain that runs under another name than its record's, if that record has it on a tenant's network. `ferry vm adopt` refuses it until the old name is released.
An adoption gives its bridge back to each interface that the hook has taken out and that is not to join a tenant's network.

**The cost.** A renamed domain needs one `ferry vm release`. Until then its old name is listed as `stopped`.

**Tests.** `TestARenamedDomainIsNotLeftOnNoNetwork`.

**Review.** An independent review repeated the case, renamed the domain back, deleted the old name, and adopted the new one with `--join` right after the release. Each time the interface ended on the right network.
The test fails without the refusal, and passed 20 times under load.
