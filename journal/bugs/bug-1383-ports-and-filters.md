# Bugs 1383 to 1387: ports, filters and old records

An independent review of domains' moves found the first three, another of their boots the fourth, and the gate the last.

| Bug | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 1383 | A drain of six domains with learning filters was refused, 8 times of 8. | With nftables, `ebtables -L` rewrites each chain's policy. Two listings collided, and a listing made 3 of 100 other commands fail. | Ferry reads `ebtables-save`, of which 0 of 300 failed. Asking again was tried first, and would still have harmed libvirt's commands. |
| 1384 | A move lowered its destination's bridge from an MTU of 9000 to 1500. | Ferry plugged a TAP of 1500 into it. | The TAP gets the bridge's MTU first. |
| 1385 | A guest came back into an Open vSwitch bridge that it had left. | The port of its earlier stay was in that bridge, and was left alone. | A plain port is plugged anew. |
| 1386 | With the agent down, the door refused edits of a domain with local disks, after 7 adoptions of 8. | The note that it needs no record was skipped if its definition was saved before the agent's next round. | The note goes by the UUID that was described. |
| 1387 | A host refused to start a domain that was carried back to it by hand, in 2 runs of 3. | Its record of images had outlived the move. | The record is emptied once the ledger names another host. |

`TestADomainThatIsMovedByHandBootsTheDiskThatItLastRanOn` shows 1387. `TestWhatAHostHasPluggedAndLearnedFollowsItsGuest` covers 1383 to 1385, and `TestADomainWithLocalDisksCanBeEditedWhileItsAgentIsDown` 1386.
