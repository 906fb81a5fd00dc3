# The door

A relay takes the place of libvirt's read-write socket, and records each change to an adopted domain before libvirt hears of it.
The agent puts it there by exchanging two files, so it needs no setting, no drop-in and no restart of libvirt.

## The problem

Ferry let `virsh` change a domain, and then tried to find out what had happened. Each way of finding out had a gap, so each guard left a narrower bug:
[641](bugs/bug-641-an-unsaved-edit.md), [694](bugs/bug-694-a-log-that-cannot-be-written.md), [144](bugs/bug-144-a-reboot-lost-in-a-move.md),
the rests of [108](bugs/bug-108-a-destroy-in-the-pause.md), [270](bugs/bug-270-a-suspend-just-before-the-pause.md) and [507](bugs/bug-507-edits-during-a-stopped-move.md), and a start on another host.

An independent review generated 720 steps and 99 boots on plain libvirt 9.0, with prototypes in Python:

| | Boots that lost writes | Needless refusals |
| --- | --- | --- |
| A saved definition that lags | 27 | 0 |
| The rule for boots alone | 2 | 11 |
| The rule, with intents from libvirt's `lockd` plugin | 0 | 20 |
| The rule, with a door | 0 | 1 |

`lockd` also passed an edit, and no guest can resume while its server is dead.

## The choices

Only the first option of each row was built. The others were considered.

| Question | Chosen | Others |
| --- | --- | --- |
| How does it get the socket? | `RENAME_EXCHANGE` with libvirt's own file, which goes into a directory that only root can enter. That works with and without socket activation, and SIGTERM undoes it. | The review moved systemd's socket with a drop-in. That leaves no way round, but restarts every libvirtd in the upgrade, and leaves libvirt unreachable whenever Ferry is broken or removed. |
| Who may connect? | The door's socket copies the owner, mode and ACL. The door connects with the client's user and group. For polkit it runs `pkcheck` on the client's own process, and then connects as root. | Admitting only root and the group `libvirt` takes access from everybody whom a polkit rule admits. |
| Who writes the ledger? | The agent, which the door asks over a local socket. The door has no key and no network. | Its own client would let more changes through while the agent is down, and needs the agent's certificates, renewals and relays. |
| What if the ledger is out of reach? | The door deletes the image log, or the note of edits beside it, which the next host reads anyway. It refuses only if that fails too. | The review refused every change. That stops a backup's snapshot whenever an agent restarts. |
| How does an intent end? | It is a random token, and a saved definition names the last one that it includes. After libvirt's answer the agent adds a hash of the domain's files, so a failed or idle command costs no refusal. | Holding the reply until a controller has saved the definition would add up to three seconds to each command, by the intervals of the pulse and the visits. |
| What happens in a handover? | The door counts each suspend in a file, and the keeper reads the count once the guest is sent. A later suspend waits. A destroy goes on at once, but is confirmed only if the guest has not left. | A lock that the keeper takes for the pause dies with the keeper, and a command that waits for libvirt's job would hold it against the move. |
| What if the door dies? | A shell loop holds the listener and starts the next, so new clients only wait. A client that has tied a domain to its connection (`--autodestroy`) gets a process that holds that connection too, and [keeps it alive](bugs/bug-2008-the-doors-death-destroys-a-domain.md). | A unit of systemd's alone would not cover a host without systemd, such as a lab's. `ferry-door.service` only starts the first door of a boot. |
| How is it upgraded? | Each agent starts its own door, [at the same socket](bugs/bug-2028-a-mounted-socket.md). The earlier one serves its clients until they leave. | Restarting it would cut `virsh migrate` and consoles. |

## What the exchange costs

A client that connected before the door stood goes round it. Twice a second the door looks through libvirtd's own sockets (`pidfd_getfd`), and so finds such clients and TCP listeners alike.
The saved definition carries that finding, and then proves nothing. For the few seconds until it is saved again, the image log is the only guard.

## The image log stays

The plan was to delete it. It stays for three reasons:

- A start on the domain's own host must go on while the store is down, so it leaves no intent. The hook's deletion of the log is what tells of it.
- It lets a change through while the agent or the store is down.
- The histories have not been run without it.

So a domain with only block or network disks still needs a shared directory, or `--new-disk`.

## What is left

- A start goes on while its host's agent or the store is down, and [can then make a second copy](bugs/bug-1400-starts-and-boots.md).
- If the door, its loop and the agent are all killed, libvirt's socket refuses clients until the agent or libvirtd starts again.
- `ferry-door.service` has not run under systemd. A lab test runs its command in the same order.
- The door's added delay has not been measured.
