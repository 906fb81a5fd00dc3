# Bug 694: an evacuation trusts a log that QEMU could not write

**Fixed.** An independent review of the fix of [bug 321](bug-321-an-unseen-snapshot.md) found it.

**How it showed.** A share refused writes, after `chattr -R +i` on its server, and the agent was down. The operator rescued the disk with `blockcopy --pivot`.
The host died, the share was mended, and the evacuation booted the old image.

**Cause.** QEMU ignores a failed write of a trace entry, so the mark stays last.

| Option | Result |
| --- | --- |
| **Distrust a log whose inode has changed since its last entry** | Built. Protecting a file, or lifting that, leaves its change time after its modification time. That covers `chattr`, `chmod` and `chown`. |
| **Have the keeper withdraw the log** | Built. The agent notes which images the domain had at its mark. If libvirt's status names a new one, and the mark is still last, the keeper deletes the log. It tries each second until the share lets it. Before, it noticed only the edit of a persistent definition, which `--lose-state` overruled. |
| Reserve room in the log, for a full share | Not built. A log holds one short mark, so the next entry fits in a block that it already has. A server that copies on write would gain nothing from a reserve. |
| Search for the new image | Not built. It can be on the dead host's own drive. |
| Distrust every log after an outage of the agent | Not built. A host that is cut off and then fenced looks the same, so most evacuations would be refused. |

**What stays.** The agent must be down, and the share must fail every write from the pivot until the host dies, or the keeper be dead too. The host can then change nothing that outlives it,
so the survivors see the same bytes with and without the pivot. Only a second share or the keeper's own connection to the store could carry the news, and neither need exist.

**Cost.** If you change a log's owner or mode while its agent is down, the domain needs `--new-disk`. A live agent makes a new log.

**Tests.** `TestNoEvacuationTrustsALogThatWasWriteProtected` failed without the fix, and the review's script passes with it. `TestAKeeperWithdrawsALogThatHasMissedAnEntry` failed without the keeper's part.
`TestNoEvacuationTrustsALogThatHasMissedAnEntry` is marked, and imitates the rest.

**Closed by [the door](../door.md).** A switch of images now leaves an intent in the ledger, or deletes the log, before libvirt hears of it. If neither is possible it is refused. `TestNoEvacuationTrustsALogThatHasMissedAnEntry` has lost its mark; see also `TestNoChangeIsMadeThatNothingCanRecord` and `TestAnIntentOutlivesItsHost`.
