// The checks on a guest's IPv4 packets.

#pragma once

#include "dhcp.h"
#include "rights.h"
#include "sizes.h"

#define IPV4_FRAGMENT_OFFSET bpf_htons(0x1fff)
#define IPV4_MORE_FRAGMENTS bpf_htons(0x2000)

struct udp_ports {
	__be16 from, to;
};

#define ICMP_REDIRECT 5

// check_forwarded takes a packet whose source is not the guest's own. A redirect in the
// gateway's name would give one router the traffic of another.
static __always_inline int check_forwarded(struct __sk_buff *skb, const struct iphdr *ip)
{
	if (!is_router(skb))
		return drop(DROP_FORGED_IP);
	if (ip->protocol != IPPROTO_ICMP || ip->frag_off & IPV4_FRAGMENT_OFFSET)
		return GO_ON;
	__u8 type;
	if (bpf_skb_load_bytes(skb, ETH_HLEN + 4 * ip->ihl, &type, sizeof(type)))
		return drop(DROP_MALFORMED);
	return type == ICMP_REDIRECT ? drop(DROP_FORGED_SERVER) : GO_ON;
}

static __always_inline int check_ipv4(struct __sk_buff *skb, const struct guest *guest)
{
	struct iphdr ip;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof(ip)) || ip.ihl < sizeof(ip) / 4)
		return drop(DROP_MALFORMED);
	if (has_large_segments(skb, ETH_HLEN + 4 * ip.ihl))
		return drop(DROP_TOO_LARGE);
	// Cutting up a fragment would number its pieces from zero, and so make a first fragment of any.
	if (skb->gso_size && ip.frag_off & (IPV4_FRAGMENT_OFFSET | IPV4_MORE_FRAGMENTS))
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
	return owns(skb, guest, (const __u8 *)&ip.saddr) ? GO_ON : check_forwarded(skb, &ip);
}
