# Bug 532: a private disk arrives readable

Fixed. Two independent reviews of local disks found it: an image of mode 644 in a directory of mode 700 arrived in one of mode 711, where `nobody` read it.

Carrying the directories' owners and modes cured that case, and left these, which came from reading the code:

| Case | Why the copy was more open |
| --- | --- |
| The destination has the directory already, and it is more open. | Ferry changes no directory that exists. |
| The image or a directory has an ACL. | The ACL was dropped, so its mask became the owning group's permissions, and nobody was denied by name. |
| The destination's directory has a default ACL. | The copy inherited its entries, and `chmod` then opened the mask. |
| The copy reuses a spare. | The spare kept its old permissions while it got the new data. |
| The image is made private during its copy. | The permissions were those of the offer. |

## The options

For a directory that exists, Ferry could refuse the host, change the directory, or narrow the file. A refusal would stop ordinary drains, and a directory may hold other people's files.
Simply clearing the file's bits for others would lock out a QEMU that comes through the directory's group. So the file gets an ACL that names those who could reach it on the source.

## The fix

- Files and new directories get their originals' ACLs, and lose any that they have inherited. On a drive without ACLs they get the widest mode that lets in nobody else.
- If the destination's directories let in somebody whom the source's keep out, `Access.behind` narrows the file. Otherwise the file's access is unchanged.
- A copy is root's, with mode 600, until it is whole.
- The source compares the permissions of its disks and their directories once more before it leaves. A change restarts the attempt.

A narrowed file stays narrow when it returns. The file's owner keeps its permissions. Ferry takes users' groups from the destination, and judges each group alone,
so an entry that denies a group may not bind a user who comes in by a second group.

## The tests

`TestACopyIsOpenToTheSamePeopleAsItsOriginal` draws 60 seeded cases, and has the kernel open the original and the copy as four users. 53 cases failed without the fix.
`TestAReusedSpareIsPrivateAndNoLongerLibvirts` and `TestADiskThatIsMadePrivateUnderItsCopyDoesNotLeave` failed too.
