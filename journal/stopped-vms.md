# Stopped VMs

**Decision.** A keeper whose guest has shut down leaves a note on the host's disk, from which an agent marks the VM's record `stopped`.
That mark only forbids booting: the VM goes to another host once its own host has confirmed that it holds no copy, or is declared down.

## The problem

A guest that powered off was `lost`. It could be booted again only on its own host, a drain left it there, and a host's shutdown sent SIGTERM to
every QEMU, which is a power cut for its guest. Starting a VM on another host is new in kind: until now one agent saw both the old copy and the new one.

## Who says that a VM is stopped

All of these were reasoned through, and only the last was built.

| Option | Why not |
| --- | --- |
| The controller, when a host reports no copy | It cannot tell a shutdown from a crash, and a host that is launching a copy reports none. |
| The agent, when it sees the keeper end | The agent may be restarting, or the store may be away. In a host's shutdown both are likely. |
| The keeper stays until an agent has told the ledger | It holds up the host's shutdown while the store is away, and is gone after the reboot. |
| **The keeper writes a note, and any agent records it** | One path serves a running agent, a restarted one, and a rebooted host. |

The copy was the truth until it ended, so recording a note first does what a running copy's claim would: it settles the move that had just brought the VM, or aborts
one that was to take it away. A note must therefore never speak for a later copy, whose move it could abort after the release. A launch removes the note, and
the agent holds the VM's name while it records one.

## Why the mark is not trusted

Our first design let the controller start a `stopped` VM anywhere. But a write that was given up can land at any later time, after a repeated request has booted the VM again under
the same record. A backup can say `stopped` of a VM that runs, too. So a running copy takes the mark back, and a change of hosts has three steps (`controller/lifecycle/next.go`):

1. The record says `stopped`, so its host refuses to boot it.
2. That host confirms that it neither holds a copy nor is launching one.
3. That same record is swapped for one that names the new host.

For a host that does not answer, `ferry host down` replaces step 2 if the VM was stopped. If it was running, Ferry also asks for `--fenced`, because operators do declare hosts down that
are only cut off, and that must not become a new way to run a VM twice.

A mark that a controller wrote once counted as "stopped" there too, although step 2 had failed. It now says `may_be_booting` until step 2 has passed ([the review](adversary.md#a-third-review)).

## A host that shuts down

systemd stops a scope by signalling every process in it, and QEMU quits at SIGTERM. Each VM's scope therefore has `KillSignal=SIGWINCH`, which QEMU ignores and the keeper takes for the power
button. The scope is ordered so that it stops before the agent, the network and remote file systems. A unit of its own with `ExecStop`, as libvirt has, would need installing on every host.

## Smaller choices

- A stopped VM takes no room. Otherwise a drain could be refused for VMs that do not run. In return, a start can be refused.
- A reboot is a stop and a start. Resetting the machine in place would be quicker, but would need a second design for stand-ins, and would keep an old QEMU.
- The console is polled, through the controller. A stream would have to follow both the leader and the VM.
- The limit of 16 vCPUs for each CPU is a guess. It is generous because it can refuse a drain, and because placement prefers the emptier host anyway.
