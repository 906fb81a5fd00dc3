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
	const __u8 *source = (const __u8 *)&ip.saddr;
	if (!owns(skb, guest, source) && !routes_for(skb, source))
		return drop(DROP_FORGED_IP);
	return GO_ON;
}
