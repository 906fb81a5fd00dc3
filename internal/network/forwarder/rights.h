// Which addresses a guest may use. It owns its own and its virtual IPs, which it may send
// from and answer for. A router may also send from any other, as it must to pass a guest's packet
// to another router, but it may answer for no other address of its subnets.

#pragma once

#include "tables.h"

// Router advertisements come from this address, which stands for the network's gateway.
#define DEFAULT_ROUTER ((struct ip6){{0xfe, 0x80, [15] = 1}})

// An IPv4 address is written here as ::ffff:a.b.c.d.
struct virtual_ip {
	__u32 ifindex;
	struct ip6 ip;
};

TABLE(virtual_ips, struct virtual_ip, __u8, 1 << 14);
TABLE(routers, __u32, __u8, 1 << 12); // by interface index

static __always_inline int same6(const struct ip6 *a, const struct ip6 *b) { return same_value(a, b, sizeof(*a)); }
static __always_inline int is_unspecified(const struct ip6 *ip) { return same6(ip, &(struct ip6){}); }
static __always_inline int is_link_local(const struct ip6 *ip) { return ip->bytes[0] == 0xfe && (ip->bytes[1] & 0xc0) == 0x80; }

// link_local is the address that a MAC gives itself (RFC 4291, appendix A).
static __always_inline struct ip6 link_local(const struct mac *mac)
{
	const __u8 *m = mac->bytes;
	return (struct ip6){{0xfe, 0x80, [8] = m[0] ^ 2, m[1], m[2], 0xff, 0xfe, m[3], m[4], m[5]}};
}

// is_invented says whether ip is a link-local address that is neither the gateway's nor given by a MAC.
static __noinline int is_invented(const struct ip6 *ip)
{
	return is_link_local(ip) && !same6(ip, &DEFAULT_ROUTER) && !(ip->bytes[11] == 0xff && ip->bytes[12] == 0xfe);
}

static __always_inline int is_virtual(struct __sk_buff *skb, const struct ip6 *ip)
{
	struct virtual_ip key = {skb->ifindex, *ip};
	__u8 allowed = 0;
	return lookup(&virtual_ips, &key, &allowed);
}

static __noinline int is_virtual4(struct __sk_buff *skb, const __u8 ip[4])
{
	return is_virtual(skb, &(struct ip6){{[10] = 0xff, 0xff, ip[0], ip[1], ip[2], ip[3]}});
}

static __noinline int is_virtual6(struct __sk_buff *skb, const struct ip6 *ip) { return ip->bytes[0] && is_virtual(skb, ip); }

static __noinline int find_network(struct __sk_buff *skb, struct network *network)
{
	__u32 ifindex = skb->ifindex;
	return lookup(&networks, &ifindex, network);
}

static __noinline int is_router(struct __sk_buff *skb)
{
	__u32 ifindex = skb->ifindex;
	__u8 router = 0;
	return lookup(&routers, &ifindex, &router);
}

// owns says whether ip is the guest's, to send from and to claim in ARP.
static __always_inline int owns(struct __sk_buff *skb, const struct guest *guest, const __u8 ip[4]) { return same(ip, guest->ip, 4) || is_virtual4(skb, ip); }

// owns6 is owns for IPv6 and neighbour discovery. own is the guest's global address.
static __noinline int owns6(struct __sk_buff *skb, const struct guest *guest, const struct ip6 *own, const struct ip6 *ip)
{
	struct ip6 local = link_local(&guest->key.mac);
	keep_whole(&local);
	if (same6(ip, own) || same6(ip, &local))
		return 1;
	if (!same6(ip, &DEFAULT_ROUTER))
		return is_virtual6(skb, ip);
	struct network network = {};
	return find_network(skb, &network) && (same6(&network.gateway6, own) || is_virtual6(skb, &network.gateway6));
}

// may_ask_as says whether the guest is a router, and ip is outside its subnet. Linux sends ARP in the
// name of whichever of its addresses has a packet to send.
static __noinline int may_ask_as(struct __sk_buff *skb, const __u8 ip[4])
{
	struct network network = {};
	if (!is_router(skb) || !find_network(skb, &network))
		return 0;
	__u8 difference = 0;
	for (int i = 0; i < 4; i++)
		difference |= (ip[i] & network.mask[i]) ^ network.subnet[i];
	return difference != 0;
}

// forwards6 says whether the guest is a router, and ip is an address whose packets routers pass on.
static __noinline int forwards6(struct __sk_buff *skb, const struct ip6 *ip) { return !is_unspecified(ip) && !is_link_local(ip) && is_router(skb); }
