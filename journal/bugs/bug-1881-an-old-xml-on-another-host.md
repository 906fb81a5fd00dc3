# Bug 1881: an old XML boots an old image on another host

**Found by** an independent review of the promises. It lost flushed writes with no fault.

**What happened.** A domain got an external snapshot, and was shut off. `virsh create` with its old XML was refused on its own host, but booted the base on a second one. `ferry vm adopt` then accepted it.

**Cause.** The rule for boots ran in the hook of the host that has the record of images. [Bug 1400's fix](bug-1400-starts-and-boots.md) had the owner agree to a start elsewhere, but showed it no definition.

**Fix.** The door lists the start's disks with the start: those of `virsh create`, of the definition or the managed save for `virsh start`, of the file or `--xml` for `virsh restore`, and of the snapshot for a revert.
The owner holds the domain back, and then judges them with the function that its hook uses. Such a refusal is final, so the door does not wait out its 15 s.

The ledger's copy of a definition now has the record too. If the owner is declared down, the leader hands that copy to the host of the start, which judges with the same function.
So such a start now needs a controller, as any other does. Only shared images keep their inodes in the copy, because the manual has operators boot a spare of a local disk by hand.

| Option | Why not |
| --- | --- |
| Compare the start with the saved definition | That is a second rule, and the saved definition may itself be the old XML. |
| Judge in the second host's hook, which sees the very definition | A live owner's record would have to travel, and a local disk that was copied by hand would pass for a replaced one. |
| Refuse at `ferry vm adopt` | The guest has written the base by then, which corrupts the overlay. |
| Refuse every start by hand while the owner is down | That is the way on for a domain whose last snapshot was never saved. |
| **The owner judges, or else its saved record does** | Chosen. |

An agent's status may take 1 MiB, so it carries 256 KiB of disks at a time, and further starts wait their turn.

## Two later fixes

Both were known only from reading the code.

**An adoption on another host began a new history,** so an image that the domain had left by a block copy passed for a new disk. The leader now sends a host the ledger's copy when another host has saved that,
and the host adds that history to its own before it answers. That costs one read of the ledger for each save. Passing the history with the leave for the start was rejected: `virsh migrate` asks for none.

**Any start passed if the owner was down, and its saved copy might lack a switch.** The copy may then call the true image an old one, as after a commit, or a block copy back to an old path.
But either of those writes the image. So a superseded file that nothing has written since the guest left it is now refused.

## What was left

- **The owner died before it reported the switch** that superseded the image. The image is then the last that anybody knows. A block device or a network disk passes too, since it has no time stamp.
- **The second host's agent or store is down,** or the owner's agent is of 0.2.0, or the copy was saved by one. Nothing judges the start.
- **A run that is never adopted leaves no record.** If it switches images, its owner still takes the earlier ones for the last. Asking for `--new-disk` after every such run would refuse a domain that has only come home.

**Tests.** `TestVirshBootsNoOldImageOnAnotherHost`, `TestVirshBootsTheImageThatADeadHostNeverReported`, `TestNoBootUsesAnImageThatADetachedDiskHasLeft` and `TestAStartOnAnotherHostKeepsToTheRuleForBoots`. A managed save, a revert and the way on by `ferry vm release` were each tried once in a lab, and have no test.
