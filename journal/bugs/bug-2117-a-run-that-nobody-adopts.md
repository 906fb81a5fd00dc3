# Bug 2117: a run that nobody adopts leaves no record of its images

Open. It is what [bug 1881](bug-1881-an-old-xml-on-another-host.md) has left, and takes no fault.

**How it shows.** An operator starts a stopped domain by hand on another host, gives it a block copy or a snapshot there, and ends it without `ferry vm adopt`. Its own host then boots the earlier image.

**Cause.** A host records the images only of adopted domains, and nothing tells the owner what a run elsewhere has done.

None of these has been built.

| Option | Drawback |
| --- | --- |
| Ask for `--new-disk` after every run elsewhere | It refuses a domain that has only come home. |
| Have the door refuse a switch until the domain is adopted | It refuses backups, and misses a start on a new overlay. |
| Leave a note beside the superseded image | A network disk has no such place, and a power cut leaves none. |
| Have the other host keep a record, which the leader fetches before the domain's next boot | It is sound. The ledger must then remember that host, and a boot must wait for it or for its fence. This is the one to try. |

**Test.** `TestNoBootUsesAnImageThatAnUnadoptedRunHasLeft` is expected to fail.
