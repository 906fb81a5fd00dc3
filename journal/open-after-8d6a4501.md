# Open finds of the reviews of 8d6a4501, and of its fixes

None of these has a marked test yet. Rank 1 is lost data or a second copy, rank 2 an outage or a wrong answer, and rank 3 any other broken promise.
Independent reviews repeated each beside a control, unless its row says otherwise. The causes are from reading the code.

## In 8d6a4501 too

| Bug | Rank | What happens | Cause |
| --- | --- | --- | --- |
| the rest of 558 | 3 | A dry run does not count the time to read the bitmap of a domain's disk of several TiB. | |
| the rest of 563 | 3 | By reading, a domain's pause is reported too short if its keeper or libvirtd is frozen as it begins. | It counts from when the keeper hears of it. |

## Caused or left by a fix

Nobody has tried to fix these.

| Bug | Rank | What happens | Cause |
| --- | --- | --- | --- |

## A failure on an overloaded machine

It failed once while the gate shared its cores with other labs, and passed in the gate alone. Its cause is not known.

- In `TestMovesOfADomainLoseNoRequest`, the domain fell 8 s behind its requests, and lost 11,410 of them. That test has failed in the gate before.

## Leads

- An agent that answers a fence's poll, and misses the next, may be fenced with no probe.
- After a restart of the store, a host that is passed over may not be sent the route of a VM whose new host is silent.
- A router's interface that has configured an IPv6 address by itself may be refused after its host reboots.
- A firewall that rejects probes may make a dead host impossible to fence.
- Admission ignores the limits of memory cgroups.
