# Bug 854: a move drops the comments in a domain's metadata

**Open.** An independent review left it as [a lead](leads-of-domains-and-tools.md), and one run in a lab showed it.

**Cause.** `vet.Walk` writes the definition anew, and leaves out every comment.

**Tries.** None. It could keep them inside `<metadata>`, as it has kept the pieces of text since [bug 784](bug-784-reordered-metadata.md).

**Test.** `TestMetadataKeepsItsComments` is marked.
