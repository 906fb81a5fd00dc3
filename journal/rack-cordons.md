# A rack's cordon is a record with exceptions

**The problem.** A rack's cordon was stored only in its hosts' records. The ledger then looked the same for a host that had joined since as for one that was uncordoned by name, and each controller told them apart by what it had seen.
A join that no controller saw left the host open ([bug 1082](bugs/bug-1082-a-join-that-no-controller-sees.md)), and a standby that was cut off undid an uncordon ([bug 997](bugs/bug-997-an-uncordon-is-undone.md)).

**The design.** One document has each rack's cordons, and the hosts that each excepts. An order changes it and the hosts' records in one write, and the mirror delivers both together. What a host is owed follows from the records alone.
The write that gives a late host its cordon checks the document again, so an uncordon of the rack cannot overtake it. A new leader adds any cordon that only hosts have, which migrates old data and old backups.

| Other option | Why not |
| --- | --- |
| A field in the host's record | The last release's agents drop it when they register. |
| List the hosts that a cordon has reached | Each join would have to change the list, and a restore would then cordon hosts that had been let off. |
| Let a cordon outlast its rack's last host | `ferry status` would not show it, and the last release's controllers could not lift it. |

**Cost.** Two passes over the hosts for each update that has a host, and one read at the start of a term. Neither was measured.

**What is left.** If a controller of 0.2.0 leads after a newer one, and uncordons one host of a cordoned rack, the next leader cordons that host again.
