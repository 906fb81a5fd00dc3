# Bug 784: a move reorders mixed text in a domain's metadata

**Fixed.** An independent review of the connector to libvirt noticed it. In a lab, `one<b>two</b>three` arrived as `onethree<b>two</b>`.

**Cause.** A destination joins the pieces of an element's text, so that it and libvirt cannot read different values.

**Fix.** Inside `<metadata>`, which libvirt only stores, each piece keeps its place. Comments are still dropped.

**Cost.** None.

**Test.** `vet.TestOnlyMetadataKeepsItsTextInPieces` failed without the fix.
