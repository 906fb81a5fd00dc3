// The checks on a guest's IPv6 packets. They follow RFC 7113: what a packet
// carries is found behind its extension headers, or else the packet is dropped.

#pragma once

#include "neighbor.h"

// RFC 8200 has no use for a longer chain.
#define MOST_EXTENSIONS 6

#define IPV6_FRAGMENT_OFFSET bpf_htons(0xfff8)

enum { HOP_BY_HOP = 0, ROUTING = 43, FRAGMENT = 44, AUTHENTICATION = 51, NOTHING = 59, DESTINATION = 60, HIP = 139, SHIM6 = 140 };

// A payload is what follows the extension headers.
struct payload {
	__u32 at;
	__u8 protocol; // NOTHING in a fragment that is not the first
};

static __always_inline int is_extension(__u8 next)
{
	return next == HOP_BY_HOP || next == ROUTING || next == FRAGMENT || next == AUTHENTICATION || next == DESTINATION || next == HIP || next == SHIM6;
}

static __always_inline int find_payload(struct __sk_buff *skb, const struct ipv6 *ip, struct payload *payload)
{
	*payload = (struct payload){AFTER_IPV6, ip->next};
	for (int i = 0; i < MOST_EXTENSIONS && is_extension(payload->protocol); i++) {
		struct {
			__u8 next, length;
			__be16 offset;
		} header;
		if (bpf_skb_load_bytes(skb, payload->at, &header, sizeof(header)))
			return 0;
		if (payload->protocol == FRAGMENT) {
			payload->at += 8;
			if (header.offset & IPV6_FRAGMENT_OFFSET)
				header.next = NOTHING;
		} else if (payload->protocol == AUTHENTICATION) {
			payload->at += 4 * (header.length + 2);
		} else {
			payload->at += 8 * (header.length + 1);
		}
		payload->protocol = header.next;
	}
	if (is_extension(payload->protocol))
		return 0;
	// What lies past the packet's length is padding. A receiver would put the
	// next fragment in its place, so nothing that is read there can be believed.
	__u32 needed = payload->protocol == IPPROTO_UDP || payload->protocol == IPPROTO_ICMPV6 ? 4 : 0;
	return payload->at + needed <= AFTER_IPV6 + bpf_ntohs(ip->length);
}

static __always_inline int check_icmpv6(struct __sk_buff *skb, const struct guest *guest, const struct ip6 *own, const struct ipv6 *ip, __u32 at)
{
	__u8 type;
	if (bpf_skb_load_bytes(skb, at, &type, sizeof(type)))
		return drop(DROP_MALFORMED);
	if (type == ROUTER_ADVERTISEMENT || type == REDIRECT)
		return drop(DROP_FORGED_SERVER);
	if (type < ROUTER_SOLICITATION || type > REDIRECT)
		return GO_ON;
	if (at != AFTER_IPV6) // neighbour discovery needs no extension header, and may not be fragmented (RFC 6980)
		return drop(DROP_MALFORMED);
	return type == ROUTER_SOLICITATION ? ask_agent(skb) : check_neighbor(skb, guest, own, ip);
}

#define PROTOCOL_VRRP 112

static __always_inline int check_udp6(struct __sk_buff *skb, __u32 at)
{
	struct udp_ports ports;
	if (bpf_skb_load_bytes(skb, at, &ports, sizeof(ports)))
		return drop(DROP_MALFORMED);
	if (ports.to == DHCP6_CLIENT)
		return drop(DROP_FORGED_SERVER);
	return ports.from == DHCP6_CLIENT && ports.to == DHCP6_SERVER ? ask_agent(skb) : GO_ON;
}

static __noinline int check_ipv6(struct __sk_buff *skb, const struct guest *guest)
{
	__u32 ifindex = skb->ifindex;
	struct ip6 own = {};
	if (!lookup(&guests6, &ifindex, &own))
		return drop(DROP_PROTOCOL); // its network has no IPv6
	struct ipv6 ip;
	struct payload payload;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof(ip)) || !find_payload(skb, &ip, &payload))
		return drop(DROP_MALFORMED);
	if (has_large_segments(skb, payload.at))
		return drop(DROP_TOO_LARGE);
	// Some kernels count extension headers into the offsets of UDP's fragments, which can then wrap around to zero.
	if (skb->gso_size && payload.at != AFTER_IPV6 && payload.protocol == IPPROTO_UDP)
		return drop(DROP_MALFORMED);
	int verdict = GO_ON;
	if (payload.protocol == IPPROTO_ICMPV6)
		verdict = check_icmpv6(skb, guest, &own, &ip, payload.at);
	else if (payload.protocol == IPPROTO_UDP)
		verdict = check_udp6(skb, payload.at);
	if (verdict != GO_ON)
		return verdict;
	// VRRP must come from a link-local address, which many guests invent. It draws no traffic to that address.
	if (payload.protocol == PROTOCOL_VRRP && is_invented(&ip.from))
		return GO_ON;
	if (!owns6(skb, guest, &own, &ip.from) && !forwards6(skb, &ip.from))
		return drop(is_unspecified(&ip.from) ? DROP_BROADCAST : DROP_FORGED_IP); // every guest joins groups before it has an address
	return GO_ON;
}
