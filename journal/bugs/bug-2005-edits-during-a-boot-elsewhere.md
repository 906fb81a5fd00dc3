# Bug 2005: a boot on another host drops the edits that the old host confirms

**State:** fixed, but for a flag or a transient domain's definition that is set round the door.

**How it showed.** An independent review of libvirt's clients edited a stopped domain five times a second, during `ferry vm start --at`.
The command exited 0, and the domain lacked every edit of the last 0.5 to 3 s. With a slow move hook that was 11 s.

**The cause.** The controller has the old host hold the domain back, and then reads its definition a last time. The hold barred starts, but not edits.
The old host removed its definition once the other had booted.

The same mistake was in two more places. The new host confirmed edits while it booted the domain, and undefined it if the boot failed.
A host that returned from an evacuation confirmed edits of the definition that it was about to remove.

**The fix.** `vm/libvirt/transit.go` has two states in which the door holds a change back.

- A domain is *leaving* from just before that last reading, until its host may start it again or has forgotten it. The reading waits for any change that is under way.
- A domain is being *installed* while an agent defines and boots it. That is a lock, which ends with the agent.

A change that has waited goes on if the domain is still there, and fails otherwise. On a host with a way round its door, a leaving domain also gets the directory by which a move makes libvirtd refuse edits.
For a domain that a returning host holds back, the door asks the ledger, and refuses an edit if the domain is another host's.

**What else was considered.**

| Option | Why not |
| --- | --- |
| Only that directory, as for local disks | It bars no flag, and no transient domain's definition. It would also fail each edit during a plain `ferry vm reboot`, where waiting is enough. |
| Refuse edits of every held domain | After a host's reboot, none could be edited while Ferry is down. A host is also held while an operator runs the domain elsewhere, and keeps both definitions alike. |
| Carry the late edits to the new host | The guest has by then booted without them. |

**The cost.** An edit waits for the boot, and fails after 30 s. If both controllers die in a boot, that domain takes no edit until one is back.
A boot waits up to 15 s for a command that is changing its domain, and then fails. After a host's reboot, an edit may take a second longer while the store is down.

**Test.** `TestABootOnAnotherHostDropsNoConfirmedEdit`.
