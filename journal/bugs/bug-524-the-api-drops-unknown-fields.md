# Bug 524: the API drops unknown fields

**Fixed.** An independent review of clients found it. `SubmitJob` with `"dry-run": true`, the flag's spelling, drained the rack.

**Cause.** Connect's JSON codec discards unknown fields, and protobuf keeps them unread.

**Fix.** The API has a strict JSON codec. In protobuf an unknown field can only be a later release's, so a call that may change something refuses it, dry runs too, and a call that only reads ignores it. Controllers are upgraded first, so no documented upgrade meets the refusal. The daemons' calls to each other stay lenient, since a fleet mixes two releases.

**Cost.** A script that sent a mistyped field now fails.

**Test.** `TestAnOrderWithAnUnknownFieldChangesNothing`. One case of `TestBreakingIn` sends an unknown field, so that test now counts this refusal too as being kept out.
