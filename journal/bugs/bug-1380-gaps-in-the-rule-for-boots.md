# Bugs 1380 to 1382: three gaps in the rule for boots and in the door

**Found by** an independent review of domains' boots, which showed each once, with its control.

| Bug | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 1380 | A domain got a copy of its image by `virsh define`, wrote to it, and moved. On its new host, `virsh start` booted the old XML. | The move carried "has left no image", and dropped the list of former images that qualified it. | The move carries the list. Withdrawing the claim instead was tried first, and refused every later new image. |
| 1381 | After a block copy, an old XML that had the disk on another bus booted the old image, even by `ferry vm start`. | Only a disk with the same target was taken to replace one that was gone. | Any writable disk is, unless the record shows that it cannot be an older state. |
| 1382 | An evacuation booted a domain whose memory `virsh managedsave` had saved while the agent was down, with no `--lose-state`. | The door took that call for harmless. | It is recorded as an edit, but never refused. |

**Cost of 1381.** A domain that has ever switched images needs `--new-disk` once if, in one shutdown, it loses one disk and gains another.

**Tests.** `TestVirshGivesADomainAnImageThatCannotBeAnOlderOne`, `TestAnOldImageBootsOnNoOtherBus` and `TestNoEvacuationDropsMemoryThatWasSavedWhileTheAgentWasDown`.
