// Which addresses are a guest's own, and the checks on its IPv4 packets.

#pragma once

#include "dhcp.h"

#define IPV4_FRAGMENT_OFFSET bpf_htons(0x1fff)

struct udp_ports {
	__be16 from, to;
};

// owns says whether ip is the guest's, to send from and to claim in ARP.
static __always_inline int owns(struct __sk_buff *skb, const struct guest *guest, const __u8 ip[4]) { return same(ip, guest->ip, 4); }

static __always_inline int same6(const struct ip6 *a, const struct ip6 *b) { return same_value(a, b, sizeof(*a)); }

// link_local is the address that a MAC gives itself (RFC 4291, appendix A).
static __always_inline struct ip6 link_local(const struct mac *mac)
{
	const __u8 *m = mac->bytes;
	return (struct ip6){{0xfe, 0x80, [8] = m[0] ^ 2, m[1], m[2], 0xff, 0xfe, m[3], m[4], m[5]}};
}

// owns6 is owns for IPv6 and neighbour discovery. own is the guest's global address.
static __noinline int owns6(struct __sk_buff *skb, const struct guest *guest, const struct ip6 *own, const struct ip6 *ip)
{
	struct ip6 local = link_local(&guest->key.mac);
	keep_whole(&local);
	return same6(ip, own) || same6(ip, &local);
}

static __always_inline int check_ipv4(struct __sk_buff *skb, const struct guest *guest)
{
	struct iphdr ip;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof(ip)) || ip.ihl < sizeof(ip) / 4)
		return drop(DROP_MALFORMED);
	// Only the first fragment can hold the ports: any other begins 8 bytes in.
	if (ip.protocol == IPPROTO_UDP && !(ip.frag_off & IPV4_FRAGMENT_OFFSET)) {
		struct udp_ports ports;
		if (bpf_skb_load_bytes(skb, ETH_HLEN + 4 * ip.ihl, &ports, sizeof(ports)))
			return drop(DROP_MALFORMED);
		if (ports.to == DHCP_CLIENT)
			return drop(DROP_FORGED_SERVER);
		if (ports.from == DHCP_CLIENT && ports.to == DHCP_SERVER)
			return ask_agent(skb);
	}
	if (!owns(skb, guest, (const __u8 *)&ip.saddr))
		return drop(DROP_FORGED_IP);
	return GO_ON;
}
