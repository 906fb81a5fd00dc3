# Virtual IPs and routers

**Decision.** An operator says which VMs may hold an address, and the guests decide which of them does. The address is in no route, so a failover
needs nothing of Ferry's control plane, and a move of the holder is an ordinary move.

**Problem.** A VM could send only from its one address. That ruled out keepalived, and any router to the outside.

| Option | Outcome |
| --- | --- |
| Learn the holder from its gratuitous ARP, and advertise a type-2 route, as EVPN switches do. Only considered. | The route would need a sequence, and so a write to the ledger. A failover would then wait for the store and the reflectors, and a guest could make every endpoint work by flapping. |
| Have the guests call Ferry's API, as public clouds do. Only considered. | The guest is no longer unmodified, and needs a credential. |
| Turn off the checks for such a VM. Only considered. | It could then pose as any VM of its tenant. |
| **A list of allowed addresses in the VM's record** | ARP and neighbour discovery for the address are [flooded](flooding.md), and the holder answers with its own MAC, which has a route. |

The list travels with the record, so the destination of a move allows the addresses before the VM resumes. A list cannot change while a move is under way, because
the destination has read the record already. A revocation fails unless the host confirms it.

A **router** may send from any address, but claim only its own in ARP and neighbour discovery. At first it could not send from inside the subnets either, which
[broke a network with two routers](network-adversary.md#a-router-may-send-from-any-address).

**On the real hosts** (`TestDebianGuestsLiveOnATenantsNetwork`; Debian's keepalived with its default multicast, emulated hosts on a busy machine), the holder was moved 20 times, and
the backup never left its state. A client behind a Linux router kept one TCP connection. Every ping to the IPv4 and IPv6 virtual IPs and to the broadcast address was answered exactly once:
about 1,870 of each in one run, and 690 in a second. In the second, with the control plane stopped and the holder's link taken down, the first ping from outside reached the new holder 29 ms
after its first advertisement, by its own clock. The target was 1 s. The first run failed over too, but a mistake in the test's capture filter lost the time.

Ferry cannot tell whether two guests both claim the address, and `ferry vm list` shows who may hold it, but not who does.
