# Bug 1000: a stalled share holds up the forced stop of a transient domain

**Fixed.** An independent review of [bug 962's fix](bug-962-a-stop-just-after-a-snapshot.md) found it. That fix had caused it.

**How it showed.** The share of a transient domain's CD stalled, and the agent restarted. `ferry vm stop --force` was refused after 125 s, and blamed the agent.

**Cause.** A new agent calls every definition unsaved. The stop then waited for a description, which looks at each image.

| Option | Result |
| --- | --- |
| Let a forced stop skip the save | Considered. That is bug 962 again. |
| Have the agent remember what was saved | Considered. An edit, or the hourly save, would still hold the stop up. |
| **Save an outline** | Chosen. |

**Fix.** An outline is the part of a description that libvirt gives without asking any storage. A forced stop takes one at once if a share of the domain's has stalled, and otherwise once the two minutes are over.
If the ledger has the same XML, its copy stays. If not, the outline replaces the copy, and keeps its image log. A stop that is not forced still waits, and its refusal names `--force`.

**Cost.** An outline identifies no file, so the domain must next start on its own host. If QEMU has opened another image since the last whole save, or there was none, that start needs `--new-disk`. It then boots the outline's images, which are the latest.

**Test.** `TestAForcedStopKeepsATransientDomainWhoseShareHasStalled` failed without the fix. No test covers the outline after the two minutes.
