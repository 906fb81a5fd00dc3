# Bug 566: events leave out labels and requirements

**Fixed.** An independent review of clients found it. The event of `ferry host label` had no details.

**Cause.** The code that describes a request skipped maps.

**Fix.** A map is written as sorted `KEY=VALUE` pairs. The maps that only guard a repeated call stay out.

**Cost.** None.

**Test.** `TestAnEventHasTheMapsOfItsRequest`.
