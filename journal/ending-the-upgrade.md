# Ending the upgrade from 0.1.0

The leader migrates old records by itself, and the ledger's version lists the hosts that have taken the result. The store refuses unsigned settings from those hosts.

## The problem

Release 0.1.0 signed no settings, and its permits are good with any. Later code signed a VM's settings only at its next boot or change, and only once every agent could read them.
So the upgrade never ended. An independent review of the design traced bugs [33](bugs/bug-33-a-hosts-policy.md) and [156](bugs/bug-156-a-backup-from-before-the-upgrade.md) to that.
The code for old agents had spread to the inventory, the planner and the placing of new VMs, and had caused [bug 103](bugs/bug-103-an-old-host-comes-back.md).

Daemons of 0.1.0 are no longer supported, and those of the previous release read signed settings. So nothing is left for an operator to decide.

## What was built

1. The leader signs each unsigned record, with the lowest serial. It waits while the store recovers, and leaves a moving VM until its move has ended.
2. Once no record is unsigned, it has each host read its VMs' records, and adds that host to the version (`controller/migration`).
3. The store refuses unsigned settings from a host in the version (`store/rules/version.go`).
4. Each controller keeps the version on its disk, and puts it back first when the store begins again. Until then a claim with unsigned settings must wait. No other claim does.
5. Before a recovery ends, the controllers give each record the settings in their registers, if those are later. That corrects a host that was never migrated.

## Options

They were weighed by reading the code. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| An operator's command that ends the upgrade | It protects a way back to 0.1.0, which no longer exists. Both bugs would stay in each fleet that skipped the command. |
| One number, raised when the records are signed | A host that is away has only unsigned settings. After a wipe it could not put its running VMs back. |
| One number, raised when every host has confirmed | One dead or lying host holds up the fleet. And a control plane that is rebuilt from nothing cannot know that it has heard from every host. |
| Bind each permit to the settings, as a rotation does | The host keeps the old permit, so this voids nothing. And `PutBack` ignores a stopped VM's later settings if the record has another permit of the same serial. |
| **One number, with the hosts that it covers** | A host that the migration never saw is never refused. Merging two versions is a union, so any controller's disk can be put back in any order. |

The version is a document of its own. In the recovery's state, its list would be rewritten with every batch of moves, and a controller of the previous release would drop it.

## What is left

- A host that never confirms can still put back unsigned settings after a wipe, since it cannot be told from one that was away. `ferry_controller_hosts_unmigrated` counts such hosts.
  The store checks that the settings are possible, and step 5 then corrects them, except for a domain, which no register has.
- If the first controller to reach the new store lacks the version too, the migration runs again and signs what the hosts have put back. A rotation of the authority voids old permits even then.
- A change that was made under 0.1.0 is still undone by a restore of an earlier backup *before* the migration. Neither side has a serial then.

## Tests

`cli/migration_test.go` and `store/policy_test.go` cover the five steps. `cli/stored_test.go` opens real backups and data directories of both earlier releases, and the
previous release's files of a controller and of two agents. It compares every record byte for byte, and five commands' answers with the old builds' own.

A lab of 0.1.0 was also upgraded by hand, through the previous release, with a Linux guest, a stand-in and a stopped VM. All three kept a policy that was set under 0.1.0, through
a restore of an earlier backup without the controller's disk, and then a wipe. The first such trial showed that a dry run passed a VM whose keeper was too old for a move.
The leader now asks the hosts of such guests. A stand-in's old keeper is still found only by its move.
