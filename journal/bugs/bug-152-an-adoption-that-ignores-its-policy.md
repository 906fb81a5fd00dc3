# Bug 152: `ferry vm adopt` of an adopted domain ignores a policy, and succeeds

**State:** fixed.

**How it showed.** An independent review adopted a domain again with another policy, a group and an IPv6 address. The command exited 0, and changed none of them.

**Cause.** The check that tells a repetition from a new request compared only tenants and IPv4 addresses.

**Fix.** It also compares the group, the IPv6 addresses, and each part of the policy that the command states.

**Cost.** A script that repeats an adoption with its first policy fails once that policy has been changed.

**Test.** `TestARepeatedAdoptionIgnoresNothingThatItIsAskedFor`.

**Checked.** An independent review read the fix, ran its test 20 times under the race detector, and found no flaw.
