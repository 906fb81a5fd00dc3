# libvirt's hook is a stub

**The problem.** The hook was 130 lines of shell, and a configuration file. It could not pass a descriptor, which the fix of [bug 1006](bugs/bug-1006-a-late-reply-kills-a-domain.md)
needs. An edited copy outlived upgrades, and a broken one [killed domains](bugs/bug-1201-a-full-run-or-a-failing-hook.md).

**The design.** The stub passes four calls to package `vm/libvirt/hook`, and exits 0 for all others.

| Question | Chosen | Only considered |
| --- | --- | --- |
| Which program runs? | The agent's, by a link in its data directory, since the two share files. Without the link, the package's. | Always `/usr/bin/ferry`, which a host without the package lacks. |
| For which domains? | Those for which Ferry has a file. | All. A missing program would then keep every domain from starting, and each call would cost the program's start, about 80 ms. |
| How is another data directory named? | By a link in `/etc/libvirt`, which the package makes from an edited hook. | By the agent, but then a second agent, run by hand, would redirect the hook. |

**A wrong guess.** We thought that the agent's link was enough in a lab. A host that loses the agent's data loses the link too, and its hook then refused
an adopted domain without noting that the agent should start it. That is why a lab's stub also has a package's program.
