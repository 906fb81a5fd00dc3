# Bug 164: a mistaken `libvirt` setting makes a host with domains safe to power off

**State:** fixed. The agent finds running domains by their QEMUs, so no setting can hide one. The setting now only says which daemon Ferry may command.

**How it showed.** An independent review set `libvirt` to `qemu:///system`, to `/run/libvirt` and to `null`. Each time the agent started, and `ferry drain` called its host safe while a domain ran there.
The doctor said nothing. Nor did it check the hook on a host that has only `virtqemud`.

**The cause.** The agent read libvirt's status files in `qemu/` beside the socket, and took a missing directory for proof that no domain runs.

**The options.**

| Option | Why not, or why |
| --- | --- |
| Refuse a value that is no absolute path, as the review proposed | It is kept, as a clear error. Alone it lets a typing mistake through, and the agent cannot insist on a socket: libvirtd may start later, or not be installed. |
| Always read `/run/libvirt/qemu` too | Only considered. It misses a libvirt with another prefix, or in a container, and a lab's hosts would count the domains of the machine that they run on. |
| Search `/proc` at every poll | Only considered. A lab's agents share one `/proc`, so 200 agents would each read thousands of processes every second. |
| Search `/proc` only if some QEMU is unaccounted for | **Chosen.** Each of libvirt's QEMUs listens on a `monitor.sock`, and one read of `/proc/net/unix` counts those of this network namespace. If there are more than the status files explain, the agent reads the command lines (`vm/libvirt/active.go`). |

An empty setting used to hide domains too, on purpose. It no longer does: that Ferry may not touch a domain does not make it safe to cut its power.

The default now also tries `virtqemud-sock`. The doctor fails if domains run and the setting leads to no daemon that answers.

**Other guests.** That missed a QEMU that no libvirt had started, and a libvirt in a container. Each poll of a closed host that has no other VM now searches its processes for QEMUs, and for open KVM VMs (`agent/software/guests.go`).
An agent in the machine's first network namespace counts every process. Any other counts its own namespace, and the QEMUs that descend from it, since a lab's hosts share a machine. An agent in a container of its own sees only that container.
`TestNoHostIsSafeWhileAQEMUThatLibvirtHasNotStartedRunsThere` covers QEMUs in a lab.

**Tests.** `TestNoSettingHidesARunningDomain` and `TestTheDefaultSettingFindsVirtqemud`. No real `virtqemud` has been run: the second test renames libvirtd's socket.
