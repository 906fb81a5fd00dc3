# Bug 103: a host that comes back on the old release gets records that it cannot read

**State:** fixed.

**How it showed.** An independent review upgraded a fleet while one rack was declared down, and then brought that rack back on release 0.1. `ferry vm reboot` shut a VM there down and could not start it, and after `ferry vm policy` a VM could neither move nor stop.
A dry run also planned moves that the old host then refused.

**Cause.** Settings are signed from when every host that is up can read them. That check was made once, and trusted for good.

**Fix.** A VM whose settings are unsigned keeps them so until its own host is known to read signed ones. Plans send no VM with signed settings to an old host, and say why. Such a VM is not started there either, and a new VM goes there only for want of another host, and is then refused.
A new VM's settings are still always signed, so that a host gains nothing by posing as an old one.

**Cost.** Such a host takes only VMs that release 0.1 booted, until it is upgraded. A rotation of the authority signs every VM's settings, so upgrade all hosts before one.

**Since then.** Agents of release 0.1 are [no longer supported](../ending-the-upgrade.md), so the fix and its test have been deleted.

An independent review repeated the case, and it held. But with only old hosts open, a reboot on a cordoned host still stopped a VM with signed settings and could not start it. That reboot is now refused at the outset.
