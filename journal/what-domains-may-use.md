# What domains may use

The fleet has one list of entries in the ledger, and a destination reads it for each check. A dry run goes on as if the missing entries were there, and prints the one `ferry allow` that adds them.

## The problem

An independent trial as an operator found that the defaults refused 9 of 14 ordinary domains. A Nova domain on Ceph took four refusals, and each cure was a restart of every agent.
Each encrypted volume needed its own entry on every host.

## Where the list lives

None of these was measured. They differ in what a host can get wrong.

| Option | Verdict |
| --- | --- |
| Agents read their file again on SIGHUP. | Considered. It is still one edit for each host. |
| The controller sends the list with each poll. | Considered. A host that has missed a poll refuses what is allowed, or takes what has been removed. |
| The list goes in the move's permit. | Considered. Boots and copies of stopped disks have no such permit. |
| **The destination reads the ledger for each check.** | Chosen. There is nothing to be out of date, and a store that does not answer is a failure to retry, not a refusal. It costs one read for each request of a dry run, and one or two for each move, none of them in the pause. |

The record is no document, because the store of 0.2.0 lets a host read any other key, and write none. So no store has to be upgraded first.
Controllers remember the list with a serial, as they do labels, so a restore neither loses an entry nor brings a removed one back.

A keeper gets the rules with the offer, and not when it is started: a prepared copy can wait for hours.

## A command that hosts have written

A compromised source can define a domain with the disk `/etc/shadow`, and wait for the operator to paste the cure. So:

- Entries are for one use. A bare directory, the only form in 0.2.0, also allows an emulator there, and logs that root writes.
- `{uuid}` keeps a domain to its own directory. `logs:/var/lib/nova/instances` would let it truncate its neighbour's disk. The UUID is the ledger's.
- The command is put together on the operator's machine, from entries that it checks again. Elements, devices and system directories go on a line of their own, behind a warning.

Operators keep images under any name, so "system directories" is a list of the bad ones, and cannot be complete. The threat model says so.
A first draft would have advised `disks:/{name}` for a domain named `etc`.

## Keys of volumes

| Option | Verdict |
| --- | --- |
| Any secret | Considered. That includes Ceph's and iSCSI's passwords. |
| The source proves that it has the value. | Considered. libvirt shows nobody a private secret. |
| **Any secret of the usage `volume`, for a disk's encryption, that no other domain of the destination has** | Chosen. A key that every host has is no gain to a compromised one. A key that only the destination has is nearly always one of its own domains'. |

## All obstacles at once

[Bug 1217](bugs/bug-1217-a-dry-run-omits-checks.md) had left three rounds, because a host must not look up what it has not vetted.
Making each check go on after a refusal was considered: every one of them would have to be trusted with unvetted paths.
`Rules.Suppose` repeats the unchanged checks with the wanted entries added. It supposes no system path, and the move hook is given nothing that was only supposed.
So a fleet with a move hook still sees the hook's obstacles, and the destination's others, only after `ferry allow`.
A source now sends a domain's needs beside its own obstacle, and a dry run asks one destination about them.

## The count

The trial's 14 domains were not kept, so 14 were made after its table, on real Ceph, Open vSwitch, NBD and iSCSI, with emulated guests and Linux bridges in place of Nova's ports.
They were two from virt-install, one each in the styles of Proxmox and CloudStack, Nova's on RBD and on a local qcow2, and one each with NBD, iSCSI, an OVS port, a filter, LUKS, a checkpoint, a snapshot and a local block device.
In one run, the dry run refused 6, and printed one command of 8 entries. After it, a drain moved 13. The local block device stayed.
