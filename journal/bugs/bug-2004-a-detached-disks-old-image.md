# Bug 2004: a detached disk comes back on an older image

**Found by** independent reviews of the design and of the connectors. It lost flushed writes with no fault.

**How it showed.** A data disk got an external snapshot and a write, and was detached. The domain's first XML then booted the base, by `virsh start` or by `ferry vm start`. One run without the disk did the same.

**Cause.** The rule for boots compared a definition only with the disks of the last run. The history knew the old image, but not that it was old, and was asked only when another disk had just gone.

**Fix.** Each image in the history now names the image that superseded it. A boot that would write a superseded image, or an overlay on one that the guest has written, is refused unless it has the later image too.
The lists `Aside` and `AsideFor` are gone: an image that an unrelated one has replaced is simply not superseded. `Whole` stays, since libvirt can switch images while nothing of Ferry's looks.

| What a look at the run shows | What the history notes |
| --- | --- |
| An image is a base, a block job's target, or was the top of the same target earlier in the run | It is superseded, and so is all that it had superseded. |
| An image went and another came in one shutdown | The first is superseded, unless their contents are unrelated. Its own older images still need it. |
| A new image has the same samples as a detached one | The detached one is superseded. |
| A disk is detached while libvirt has numbered an image that no look saw | Its last known image is in doubt. |
| The guest writes a superseded image, as after a commit or `--new-disk` | The two change places, unless both are attached. |

| Option | Why not |
| --- | --- |
| Keep detached disks in the record of the last run | Each new disk would count as taking the place of one that is gone, so attaching a volume would need `--new-disk` for good. |
| Refuse every superseded image | An operator may attach yesterday's image beside today's, to copy a file from it. |
| Give each disk a number, and each image that number | One wrong guess about a swap would merge two disks, and the old images of one would pass whenever the other was attached. |
| **Name the later image, and pass that on only when it is certain** | Chosen. |

A host's first boot of a domain that another host has judged skips the rule, as `--new-disk` does. Otherwise a move hook that gives each host its own paths would have its domain refused on the way home.

**Cost.** A new image is compared with up to eight detached ones, at 8 MiB each, once. A qcow2 disk that is detached in the same shutdown in which a new one comes needs `--new-disk` if it returns without that one.

**What is left.** A copy that Ferry does not see being made, and that differs from its source when it is first attached, passes for a new disk. A keeper of an earlier release rewrites the record without the history, until its domain next moves or boots.

**Tests.** `TestASupersededImageIsNeverForgotten`, `TestNoBootUsesAnImageThatADetachedDiskHasLeft` and [the histories](../one-rule-for-boots.md#the-histories).
