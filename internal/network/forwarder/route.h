// Where a frame goes once it has been checked: to a port here, or through the tunnel.

#pragma once

#include "push.h"
#include "tables.h"

// The hop limit rides in the outer TTL, so the frame stays plain VXLAN, which
// any peer accepts. A frame survives about twenty redirects if it came from
// Ferry, and four if it came from a peer that starts at 64. It is never sent
// with so little left that it could expire, uncounted, in the underlay.
#define FIRST_TTL 255
#define REDIRECT_COST 8
#define LEAST_TTL 16

static __always_inline int count_delivery(__u32 ifindex, long refused)
{
	if (refused)
		return drop(refused > 0 ? DROP_PORT_FULL : DROP_PORT_GONE);
	count(DELIVERED, 1);
	__u64 *frames = bpf_map_lookup_elem(&given, &ifindex); // the agent never replaces an entry
	if (frames)
		__sync_fetch_and_add(frames, 1);
	return TC_ACT_STOLEN;
}

// deliver queues the frame for a VM. It sends a clone, because only then does
// the kernel say whether the port had room.
static __always_inline int deliver(struct __sk_buff *skb, __u32 ifindex) { return count_delivery(ifindex, bpf_clone_redirect(skb, ifindex, 0)); }

static __always_inline int send(struct __sk_buff *skb, __u32 vni, __u32 host, __u8 ttl)
{
	struct bpf_tunnel_key outer = {.tunnel_id = vni, .local_ipv4 = self, .remote_ipv4 = host, .tunnel_ttl = ttl};
	if (bpf_skb_set_tunnel_key(skb, &outer, sizeof(outer), BPF_F_ZERO_CSUM_TX))
		return drop(DROP_TUNNEL);
	// The hash picks the path through the underlay. Computed afresh, it is the
	// same for all of a flow's frames, handed over or not, and keeps their order.
	bpf_set_hash_invalid(skb);
	count(BYTES_OUT, skb->len);
	return bpf_redirect(tunnel, 0);
}

// is_for_a_group tells most copies of a flooded frame from frames for one VM. A VM
// that is stopped is still sent such copies, and dropping those is no fault.
static __always_inline int is_for_a_group(struct __sk_buff *skb)
{
	const int ipv4_destination = ETH_HLEN + 16, ipv6_destination = ETH_HLEN + 24;
	__u8 first = 0;
	if (skb->protocol == bpf_htons(ETH_P_IP))
		return !bpf_skb_load_bytes(skb, ipv4_destination, &first, 1) && first >= 224;
	if (skb->protocol == bpf_htons(ETH_P_IPV6))
		return !bpf_skb_load_bytes(skb, ipv6_destination, &first, 1) && first == 0xff;
	return skb->protocol == bpf_htons(ETH_P_ARP);
}

// forward takes a frame to the VM with that key. It came from the host outer
// describes, or from a VM here if outer is null.
static __always_inline int forward(struct __sk_buff *skb, const struct key *to, const struct bpf_tunnel_key *outer)
{
	struct port port = {};
	int has_port = lookup(&ports, to, &port);
	int gone = 0; // a port whose interface has gone must not hide the route
	if (has_port && (!port.only_from || (outer && outer->remote_ipv4 == port.only_from))) {
		long refused = bpf_clone_redirect(skb, port.ifindex, 0);
		if (refused >= 0)
			return count_delivery(port.ifindex, refused);
		gone = 1;
	}

	struct route route = {};
	if (!lookup(&routes, to, &route))
		return drop(gone ? DROP_PORT_GONE : DROP_NO_ROUTE);
	take_pushed(to, &route);
	__u32 host = route.host;
	if (host == self) // a staged copy that has just been committed, if anything
		return has_port ? deliver(skb, port.ifindex) : drop(is_for_a_group(skb) ? DROP_BROADCAST : DROP_NOT_HERE);
	if (!outer)
		return send(skb, to->vni, host, FIRST_TTL);
	if (outer->tunnel_ttl < LEAST_TTL + REDIRECT_COST)
		return drop(DROP_HOP_LIMIT);
	count(REDIRECTED, 1);
	return send(skb, to->vni, host, outer->tunnel_ttl - REDIRECT_COST);
}

// hand_over sends on a frame that a VM left unread. It passes over the local
// port, which is still queueing newer frames behind it.
static __always_inline int hand_over(struct __sk_buff *skb, const struct key *to)
{
	struct route route = {};
	if (!lookup(&routes, to, &route) || route.host == self)
		return drop(DROP_NO_ROUTE);
	count(HANDED_OVER, 1);
	count(REDIRECTED, 1);
	return send(skb, to->vni, route.host, FIRST_TTL - REDIRECT_COST);
}
