# Bug 992: a drain gives up a domain whose CD changed after the preparation

Fixed. An independent review of local disks found it. After `drain --prepare`, it changed a domain's CD, or committed an overlay into its base. The drain then left the domain behind within a second, and exited 1.

A move copies read-only images once, at its start. As libvirt's job began, the source checked that the domain still wrote the same disks, but not that it read the same images. So the destination found one missing or different, and such a refusal lasts.

That check now covers each local, read-only image, by its inode, size and last write. The attempt aborts, and the drain's next one copies the image.

`TestADrainBringsAnImageThatWasAttachedAfterItsPreparation` failed without the fix. The review's cases of a CD and of a commit each passed once with it. It costs two `stat` calls for each image, outside the pause, and a new attempt if an image is only touched.

## A domain that writes no local disk

An independent review of that fix found two more cases.

- The CD is rewritten under its old name. The preparation's copy then barred the destination, since [only a disk's move replaced such a copy](bug-964-a-leftover-base.md). The agent now also keeps a list of the images that came without a disk, until their VM arrives.
- Somebody deletes the destination's copy. A refusal of a prepared attempt no longer rules its host out, so a fresh attempt follows, whatever has changed.

`TestADrainBringsAnImageThatWasRewrittenAfterItsPreparation` was the marked test. The other is `TestADrainBringsAnImageAgainThatWasDeletedAfterItsPreparation`.
