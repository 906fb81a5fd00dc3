# Giving tenants networks that guests can live on

**Decision.** Each VM's record holds a copy of its tenant's network, and the agent of the VM's own host answers DHCP and router solicitations from that
copy alone. IPv6 addresses travel in the same UPDATE as their VM's route, and cost a host almost nothing until a tenant uses them.

**Problem.** A stock Debian guest got no lease, because its request from 0.0.0.0 was dropped as forged. IPv6 was dropped too, and every tenant had 100.64.0.0/10.

## Who answers DHCP

Only the last option was built.

| Option | Why not |
| --- | --- |
| A server on each network, such as dnsmasq | It is a VM or daemon for each tenant that must stay up, and any guest could hear the requests and race it. |
| The controllers | A lease would not renew while they or the store are down. |
| The eBPF program, as for ARP | It would survive the agent, but DHCP's and DHCPv6's options are a parser's job, and a library has one. |
| **The host's agent, from the VM's NIC** | |

The forwarder passes a request to the agent through a ring, after charging it to its port. The answer is a pure function of the NIC and the request, so there
is no lease to move. Every host answers from the same address and MAC, so a guest's unicast renewal finds a server wherever it runs. That costs each subnet
one address. A lease lasts 7 days, which is how long an agent may be down.

The copy in each record is why a network cannot be changed. It also means that a store that has lost a network's own record learns it again from the VMs.

Guests disagree about how to take an IPv6 address, so the advertisement offers both autoconfiguration and DHCPv6, and Ferry assigns the address that makes both agree: the one that
the MAC gives itself. A guest that invents another is told by duplicate address detection that it is taken. Dropping its packets instead would leave a guest that prefers its temporary address
with no IPv6. systemd-networkd 252, with privacy extensions on, ended with only its own address in a /64, and took it by DHCPv6 in a /112.

## What it costs an endpoint

The target was within 10% of commit 4f10028. Each figure is one run of a real agent in a lab with 120,000 IPv4 routes, 25 s after the lab was up. The kernel's
tables are the sum of `memlock` in the agent's `/proc/PID/fdinfo`.

| | The agent's own memory | The kernel's tables | Together | The binary's pages |
| --- | --- | --- | --- | --- |
| 4f10028 | 12.9 MiB | 30.0 MiB | 43.0 MiB | 31.1 MiB |
| IPv6 and flooding in hash tables | 14.2 | 55.0 | 69.2 (**+61%**) | 37.6 |
| **The same in tries** | 14.4 | 31.0 | 45.4 (+5.8%) | 37.2 |

We had watched only the table in the agent, which is 3 MiB with or without IPv6, because an address that follows from its MAC takes one bit there. Our wrong guess was that a kernel table with
no preallocation is free while it is empty. It allocates its buckets, 16 bytes for each entry that it could hold, and three new tables of 2¹⁹ entries took 24 MiB. An LPM trie has no buckets. It is slower, but no
unicast frame reads these three: a flood to 1,000 VMs took 3.9 ms with a trie and 3.7 ms with a hash table, in one run each on a busy machine.

The binary's pages are shared by the agent and all its keepers, and grew with everything else that was added since 4f10028. Counting them, an endpoint grew by 12%.

If all 120,000 VMs have IPv6 addresses, the kernel's tables take 41.8 MiB, and installing them all takes 1.5 s in place of 0.7.

## What is not solved

The hosts do not report their links' MTUs, so `ferry network create` accepts any, and a plan may choose a host that then [refuses the VM](network-adversary.md#a-networks-mtu).

## How this is tested

| Test | What it shows |
| --- | --- |
| `TestDebianGuestsLiveOnATenantsNetwork`, on [real hosts](../CONTRIBUTING.md#real-hosts) | Two Debian guests under KVM, with dhclient and keepalived. The holder moves 20 times, under a TCP connection from outside, and pings of both families and to the broadcast address. Then the control plane stops, leases renew, and the virtual IPs fail over. |
| `TestAClientOutsideReachesAVMThroughFRR` | FRR uses, and tshark reads, the IPv6 type-2 routes and the type-3 routes. |
| `TestJumboPingsOfBothFamiliesFollowAVM` | Two tenants with the same addresses, at an MTU of 8950. |
| `forwarder.TestTwoRoutersFailOverTheGateway` | Two Linux routers share both gateway addresses with keepalived, and the first fails. |
| `TestDHClientRenewsWithTheControlPlaneDown` | DHCP and DHCPv6. |
