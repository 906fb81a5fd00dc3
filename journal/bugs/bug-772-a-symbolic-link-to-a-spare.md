# Bug 772: a spare that was recovered with `ln -s` is deleted

Fixed. An independent review of local disks found it. It is what the fix of bug 510 had left.

After a host's loss, an operator gave a domain's spare the disk's path with a symbolic link, and started and adopted the domain. Once the domain was released and shut off, Ferry deleted its only disk.
If the lost host returned instead, `ferry vm start` gave the domain to that host's old disk.

To supersede a label, a host first deletes its spare. QEMU's lock rightly prevented that, so the label stayed `spare`, and only the lock protected the file.

| The domain reaches the hidden copy | Now |
| --- | --- |
| By a symbolic link at the disk's path | The copy takes the link's place (`disk.KeepRealName`). Every deletion of a hidden copy begins with that, so it needs no adoption. |
| By a link at another path, or by the hidden name | The adoption leaves the file where it is, and forgets the old label (`Set.sparing`). |

Either way the domain's files get a live label. It costs a look at each path before a deletion.

That left a shut-off domain which Ferry had never adopted. Before it deletes or overwrites a spare, a host now lists the images of all its domains, as it does for linked clones.
If one leads to the spare, the spare stays, and a move that would reuse it is refused, in the dry run too. While libvirtd is down on a host that has it, no spare is deleted or reused there.
`TestASpareThatAShutOffDomainUsesIsNotOverwritten` failed without that.

While another program has a spare open, the label of a domain that runs on a copy of it stays `spare`. The agent tries again every two seconds, but only the first `ferry vm adopt` says so.

`TestASpareTakesThePlaceOfASymbolicLinkToIt` and `TestASpareThatADomainRunsOnBecomesItsTrueDisk` failed without the fix, and have passed 20 times with it. Both of the review's cases have passed once.
