# Bug 277: one dead host keeps its own rack unsafe

Open. A silent host elsewhere is passed over, but one inside the drained place blocks "safe to power off" until an operator declares it down.

## The problem

An independent review crashed an empty host among 100 modelled ones, and drained its rack. The drain took 3 s. The rack was still unsafe 42 s after the crash, although the store had
never forgotten anything and the ledger had no VM there. The dead host was also asked to probe for a dead host of another rack, which therefore blocked too.

If one host in a hundred is dead, a third of all racks of forty have one. `TestADeadHostThatWasEmptyDoesNotKeepItsRackUnsafe` shows the bug.

## Why it stays open

Passing over a host elsewhere risks some packets. Passing over one inside the place cuts its power. If it is only cut off, it may run a domain that Ferry does not manage, or a copy
that the ledger does not show, and Ferry would have called their end safe. The host's last report could narrow that risk, but a new leader has none. That option was only considered.
