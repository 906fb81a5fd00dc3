# Bug 1201: a restart of libvirtd kills a domain if `/run` is full or a hook fails

**Fixed.** An independent review of the open bugs found it with plain libvirt.

**Cause.** When libvirt reconnects to a domain, it runs the hooks and saves the domain's status. It kills the domain if either fails. Ferry's hook was a
script that operators were told to edit, so one typing mistake could cost a host's domains.

**Fix.** [The stub](../hook-stub.md) exits 0 at `reconnect` before it runs any program of Ferry's. For the full `/run`:

| Option | Result |
| --- | --- |
| Keep a reserve file, and delete it when the daemon starts | Only considered. It serves one restart, and something must make it again. |
| Hold the daemon until there is room | Only considered. Nobody could use libvirt meanwhile. |
| **Enlarge the tmpfs by what the status files need** | Chosen. It keeps no state, and covers inodes too. |

**What is left.** A process that is still filling `/run` can take the new room first. An operator's own hook can still fail at `reconnect`.

**Tests.** `TestADomainOutlastsARestartOfLibvirtdWithAFullRunOrABrokenHook` and `TestABrokenProgramOnlyKeepsFerrysDomainsFromStarting`.
