// ARP, answered from the routes.

#pragma once

#include "ip.h"
#include "route.h"

struct arp {
	__be16 hardware, protocol;
	__u8 hardware_len, protocol_len;
	__be16 op;
	struct mac sender_mac;
	__u8 sender_ip[4];
	struct mac target_mac;
	__u8 target_ip[4];
};

#define ARP_REQUEST bpf_htons(1)
#define ARP_REPLY bpf_htons(2)

static __always_inline int resolve(__u32 vni, const struct arp *arp, struct mac *owner)
{
	struct address address = {.vni = vni};
	copy(address.ip, arp->target_ip);
	return lookup(&addresses, &address, owner);
}

// resolve_server answers for the DHCP server, to which a guest sends its renewals.
static __noinline int resolve_server(struct __sk_buff *skb, const struct arp *arp, struct mac *owner)
{
	__u32 ifindex = skb->ifindex;
	struct network network;
	*owner = server();
	return lookup(&networks, &ifindex, &network) && same(arp->target_ip, network.dhcp_server, sizeof(arp->target_ip));
}

// may_be_news says whether a VM announces an address that other guests may know under another MAC.
// QEMU has a guest announce itself after each move, which changes no MAC.
static __noinline int may_be_news(struct __sk_buff *skb, const struct arp *request)
{
	__u32 ifindex = skb->ifindex, last_host = 0;
	return same(request->sender_ip, request->target_ip, sizeof(request->target_ip)) && !lookup(&came_from, &ifindex, &last_host);
}

// answer_arp turns a VM's request into the reply, if a route has the address.
// Otherwise the address may be a virtual one, whose holder will answer.
static __always_inline int answer_arp(struct __sk_buff *skb, const struct guest *guest, const struct arp *request)
{
	struct mac owner = {};
	if (!resolve(guest->key.vni, request, &owner) && !resolve_server(skb, request, &owner))
		return GO_ON;
	if (same_mac(&owner, &guest->key.mac)) // a reply would look like a conflict
		return may_be_news(skb, request) ? GO_ON : drop(DROP_BROADCAST);

	struct {
		struct ethernet ethernet;
		struct arp arp;
	} reply = {{guest->key.mac, owner, bpf_htons(ETH_P_ARP)}, *request};
	reply.arp.op = ARP_REPLY;
	reply.arp.sender_mac = owner;
	copy(reply.arp.sender_ip, request->target_ip);
	reply.arp.target_mac = request->sender_mac;
	copy(reply.arp.target_ip, request->sender_ip);
	if (bpf_skb_store_bytes(skb, 0, &reply, sizeof(reply), 0))
		return drop(DROP_MALFORMED);
	count(ARP_ANSWERED, 1);
	return deliver(skb, skb->ifindex);
}

static __always_inline int load_arp(struct __sk_buff *skb, struct arp *arp)
{
	return !bpf_skb_load_bytes(skb, ETH_HLEN, arp, sizeof(*arp)) && arp->protocol == bpf_htons(ETH_P_IP) &&
	       arp->hardware_len == ETH_ALEN && arp->protocol_len == sizeof(arp->sender_ip);
}

static __noinline int check_arp(struct __sk_buff *skb, const struct guest *guest)
{
	struct arp arp;
	if (!load_arp(skb, &arp))
		return drop(DROP_MALFORMED);
	if (!same_mac(&arp.sender_mac, &guest->key.mac))
		return drop(DROP_FORGED_MAC);
	// A probe asks whether an address is free, and has no sender yet (RFC 5227).
	int probe = arp.op == ARP_REQUEST && same(arp.sender_ip, (const __u8[4]){}, sizeof(arp.sender_ip));
	if (!probe && !owns(skb, guest, arp.sender_ip) && !may_ask_as(skb, arp.sender_ip))
		return drop(DROP_FORGED_IP);
	return arp.op == ARP_REQUEST ? answer_arp(skb, guest, &arp) : GO_ON;
}
