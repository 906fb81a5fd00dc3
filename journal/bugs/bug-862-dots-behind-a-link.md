# Bug 862: a base that is named by `..` behind a link is looked for in the wrong place

Fixed. It was a lead of an independent review of local disks.

**How it showed.** A running domain's overlay was in a linked directory, and named its base `../db.raw`. Ferry offered another file of that name.

**Cause.** The list of a running domain's files dropped the dots before the check that is meant for them.

**Fix.** The list keeps a name that would lead elsewhere without its dots. The dry run then refuses the domain, and says to name the base by its whole path. A destination's vetting takes no such name anyway.

**Cost.** Two `stat` calls for each local file.

**Test.** `TestADryRunRefusesABaseThatIsNamedFromBehindALink` failed without the fix.
