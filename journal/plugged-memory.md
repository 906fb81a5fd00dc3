# Plugged memory changes the record

The agent reports a running domain's size, and a controller writes it into the record with a new permit. The domain moves only once the two agree.

## The problem

A domain that had gained a DIMM since its adoption could not move. The cure was to release it and adopt it again, which takes a joined domain off its tenant's network.

## Options

| Option | Verdict |
| --- | --- |
| Let the agent drop the copy, so that the controller takes the domain back as after a restart. | Considered. It needs no new step, but the tenant's network is gone for seconds. |
| Keep the record, and carry the real size beside it. | Considered. The planner, both agents and the list would each have had two sizes to choose from. |
| Change the record in place. | Chosen. Everything that books memory already reads the record. |

The permit's signature covers the size, so the controller issues a new one, as it does to revoke a move's. The copy takes the size and the permit into its label together, so it can still put back a record that the store has lost.
The source and the destination both compare the record's size with the definition's, as before. So a dry run in the second or two before the record changes is refused, and says so.

**Test.** `TestMemoryThatIsPluggedInMovesAndIsBooked`.
