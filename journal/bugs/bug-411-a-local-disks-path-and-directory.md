# Bug 411: a local disk's path is misread, and its directory loses its owner

**State:** fixed. An independent review found both, and neither was in a release. No data was lost.

| What happened | Fix |
| --- | --- |
| A domain whose disk was spelled `dir//disk` or `dir/./disk` was refused, because the destination lacked that disk. | Both sides of the comparison are cleaned. |
| A directory that the destination lacked was made for root, so the program that manages the VM could not write there. | The directory gets the source's owner, group and mode, but is never writable by everybody. |

**Test.** `TestARunningDomainTakesItsConfigDriveAlong`.
