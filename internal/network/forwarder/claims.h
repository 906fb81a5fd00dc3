// What a frame from another host may say. That host should have checked its VM's frame, but it may
// have been broken into. So whatever could draw another VM's traffic is checked again here.
//
// The checks go by who has which address, which no move changes, and not by where a VM is. So
// they hold up no redirect, and need no route to be fresh.

#pragma once

#include "arp.h"
#include "ipv6.h"

enum __attribute__((packed)) right_kind {
	RIGHTS_LISTED, // a reflector has sent the rights
	THIRD_PARTY,   // the host with that address is another vendor's
	VIRTUAL,       // only its holders may claim that address of that tenant
	HOLDER,        // and this MAC is one
};

// An IPv4 address is written here as ::ffff:a.b.c.d.
struct right {
	__u32 bits;
	__u32 vni;
	struct ip6 ip;
	struct mac mac;
	enum right_kind kind;
	__u8 zero;
};

TRIE(rights, struct right, __u8, 1 << 22);

// An objection is the counter of a drop, or this.
#define NO_OBJECTION 0

static __always_inline struct ip6 mapped(const __u8 ip[4]) { return (struct ip6){{[10] = 0xff, 0xff, ip[0], ip[1], ip[2], ip[3]}}; }

static __noinline int has_right(const struct right *right)
{
	__u8 listed = 0;
	return lookup(&rights, right, &listed);
}

// check_virtual takes the claim to an address that is not in the claimant's route. One that
// belongs to nobody may be that of a VM whose route is still on its way.
static __noinline int check_virtual(__u32 vni, const struct ip6 *ip, const struct mac *claimant, int is_routed)
{
	struct right right = {ALL_BITS(right), vni, *ip, *claimant, HOLDER};
	if (has_right(&right))
		return NO_OBJECTION;
	right.mac = (struct mac){};
	right.kind = VIRTUAL;
	return is_routed || has_right(&right) ? DROP_FORGED_IP : NO_OBJECTION;
}

static __noinline int object_to_arp(struct __sk_buff *skb, __u32 vni)
{
	struct arp arp;
	if (!load_arp(skb, &arp))
		return DROP_MALFORMED;
	struct address address = {.vni = vni};
	copy(address.ip, arp.sender_ip);
	struct mac owner = {};
	int is_routed = lookup(&addresses, &address, &owner);
	if (is_routed && same_mac(&owner, &arp.sender_mac))
		return NO_OBJECTION;
	struct ip6 claimed = mapped(arp.sender_ip);
	return check_virtual(vni, &claimed, &arp.sender_mac, is_routed);
}

static __noinline int object_to_ipv4(struct __sk_buff *skb)
{
	struct iphdr ip;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof(ip)) || ip.ihl < sizeof(ip) / 4)
		return DROP_MALFORMED;
	if (ip.frag_off & IPV4_FRAGMENT_OFFSET)
		return NO_OBJECTION;
	__u32 at = ETH_HLEN + 4 * ip.ihl;
	struct udp_ports ports;
	if (ip.protocol == IPPROTO_UDP && (bpf_skb_load_bytes(skb, at, &ports, sizeof(ports)) || ports.to == DHCP_CLIENT))
		return DROP_FORGED_SERVER;
	// A true router's redirect cannot be told from a forged one, and a guest does as well without it.
	__u8 type;
	if (ip.protocol == IPPROTO_ICMP && !bpf_skb_load_bytes(skb, at, &type, sizeof(type)) && type == ICMP_REDIRECT)
		return DROP_FORGED_SERVER;
	return NO_OBJECTION;
}

// object_to_neighbor takes a solicitation, which claims its source, or an advertisement, which claims its target.
static __always_inline int object_to_neighbor(struct __sk_buff *skb, __u32 vni, const struct ipv6 *ip)
{
	struct guest sender = {};
	struct neighbor neighbor;
	if (bpf_skb_load_bytes(skb, ETH_ALEN, &sender.key.mac, ETH_ALEN) || bpf_skb_load_bytes(skb, AFTER_IPV6, &neighbor, sizeof(neighbor)))
		return DROP_MALFORMED;
	if (!names_own_mac(skb, &sender, ip))
		return DROP_FORGED_MAC;
	if (neighbor.type == NEIGHBOR_SOLICITATION)
		neighbor.target = ip->from;
	struct mac owner = {};
	int is_routed = resolve6(vni, &neighbor.target, &owner);
	if (is_routed && same_mac(&owner, &sender.key.mac))
		return NO_OBJECTION;
	return check_virtual(vni, &neighbor.target, &sender.key.mac, is_routed);
}

static __noinline int object_to_ipv6(struct __sk_buff *skb, __u32 vni)
{
	struct ipv6 ip;
	struct payload payload;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof(ip)) || !find_payload(skb, &ip, &payload))
		return DROP_MALFORMED;
	struct udp_ports ports;
	if (payload.protocol == IPPROTO_UDP && (bpf_skb_load_bytes(skb, payload.at, &ports, sizeof(ports)) || ports.to == DHCP6_CLIENT))
		return DROP_FORGED_SERVER;
	__u8 type;
	if (payload.protocol != IPPROTO_ICMPV6 || bpf_skb_load_bytes(skb, payload.at, &type, sizeof(type)) || type < ROUTER_SOLICITATION || type > REDIRECT)
		return NO_OBJECTION;
	if (type != NEIGHBOR_SOLICITATION && type != NEIGHBOR_ADVERTISEMENT) // a router's solicitation claims its source too
		return DROP_FORGED_SERVER;
	return payload.at == AFTER_IPV6 ? object_to_neighbor(skb, vni, &ip) : DROP_MALFORMED;
}

static __always_inline int object(struct __sk_buff *skb, __u32 vni, __be16 type)
{
	if (skb->vlan_present) // a guest takes a frame with a tag of VLAN 0 as one without a tag
		return DROP_PROTOCOL;
	switch (type) {
	case bpf_htons(ETH_P_IP):
		return object_to_ipv4(skb);
	case bpf_htons(ETH_P_IPV6):
		return object_to_ipv6(skb, vni);
	case bpf_htons(ETH_P_ARP):
		return object_to_arp(skb, vni);
	}
	return DROP_PROTOCOL;
}

// is_last_host says whether the VM is coming from that host. What that host hands over includes
// its own answers to the VM, and what it redirects it has checked.
static __noinline int is_last_host(const struct key *to, __u32 host)
{
	struct port port = {};
	__u32 last = 0;
	return lookup(&ports, to, &port) && (port.only_from == host || (lookup(&came_from, &port.ifindex, &last) && last == host));
}

// is_waived says whether a third party has sent the frame, behind which the operator's own routers
// and servers may stand. Until a reflector has listed them, any host may be one.
static __noinline int is_waived(int objection, __u32 host)
{
	struct right right = {.bits = ALL_BITS(right), .kind = RIGHTS_LISTED};
	if (!has_right(&right))
		return objection != DROP_FORGED_IP;
	__be32 address = bpf_htonl(host);
	right.ip = mapped((const __u8 *)&address);
	right.kind = THIRD_PARTY;
	return has_right(&right);
}

static __always_inline int check_claims(struct __sk_buff *skb, const struct key *to, __be16 type, __u32 host)
{
	int objection = object(skb, to->vni, type);
	return objection == NO_OBJECTION || is_last_host(to, host) || is_waived(objection, host) ? GO_ON : drop(objection);
}
