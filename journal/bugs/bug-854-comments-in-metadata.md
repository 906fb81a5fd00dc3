# Bug 854: a move drops the comments in a domain's metadata

**Fixed.** An independent review left it as [a lead](../leads-of-domains-and-tools.md), and one run in a lab showed it.

**Cause.** `vet.Walk` writes the definition anew, and left out every comment.

**Fix.** It keeps those inside an element of `<metadata>`.

**Cost.** A `<` in a comment becomes `&lt;`. Ferry searches libvirt's files as text, so another host could otherwise plant a job or a reboot there.

**Test.** `TestMetadataKeepsItsComments`.
