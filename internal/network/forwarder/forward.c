//go:build ignore

// The kernel's half of the forwarder: one program for frames that come from a
// VM, and one for frames that come out of the tunnel. Neither ever lets a frame
// through to the host's own network stack, and every drop is counted.

#include "arp.h"
#include "checksums.h"
#include "claims.h"
#include "flood.h"
#include "ipv6.h"
#include "route.h"
#include "sizes.h"
#include "tables.h"

// check drops what a guest may not send, and answers what the host can answer for it.
static __always_inline int check(struct __sk_buff *skb, const struct guest *guest, __be16 type)
{
	switch (type) {
	case bpf_htons(ETH_P_IP):
		return check_ipv4(skb, guest);
	case bpf_htons(ETH_P_IPV6):
		return check_ipv6(skb, guest);
	case bpf_htons(ETH_P_ARP):
		return check_arp(skb, guest);
	}
	return drop(DROP_PROTOCOL);
}

SEC("tc")
int from_vm(struct __sk_buff *skb)
{
	if (is_too_large(skb))
		return drop(DROP_TOO_LARGE);
	if (needs_detour(skb))
		return detour(skb);
	__u32 ifindex = skb->ifindex;
	struct guest entry = {};
	if (!lookup(&guests, &ifindex, &entry))
		return drop(DROP_UNKNOWN_PORT);
	const struct guest *guest = &entry;
	struct ethernet ethernet;
	if (bpf_skb_load_bytes(skb, 0, &ethernet, sizeof(ethernet)))
		return drop(DROP_MALFORMED);

	// These frames bear their first senders' addresses. Only a copy that cannot
	// run hands over, and only to itself, so no guest can forge through here.
	if (guest->handing_over && same_mac(&ethernet.to, &guest->key.mac))
		return hand_over(skb, &guest->key);

	if (!same_mac(&ethernet.from, &guest->key.mac))
		return drop(DROP_FORGED_MAC);
	if (skb->vlan_present) // the kernel has set the tag aside, and would put it back
		return drop(DROP_PROTOCOL);
	int verdict = check(skb, guest, ethernet.type);
	if (verdict != GO_ON)
		return verdict;
	if (is_broadcast(&ethernet.to))
		return flood(skb, &guest->key);

	// The tenant is the port's, whatever the frame says.
	struct key to = {.vni = guest->key.vni, .mac = ethernet.to};
	return forward(skb, &to, NULL);
}

SEC("tc")
int from_tunnel(struct __sk_buff *skb)
{
	struct bpf_tunnel_key outer;
	struct ethernet ethernet;
	if (bpf_skb_get_tunnel_key(skb, &outer, sizeof(outer), 0) || bpf_skb_load_bytes(skb, 0, &ethernet, sizeof(ethernet)))
		return drop(DROP_MALFORMED);
	__u8 admitted = 0;
	if (!lookup(&hosts, &outer.remote_ipv4, &admitted))
		return drop(DROP_UNKNOWN_HOST);
	if (!outer.tunnel_id && ethernet.type == bpf_htons(PUSH_TYPE))
		return learn_routes(skb);
	count(BYTES_IN, skb->len);
	struct key to = {.vni = outer.tunnel_id, .mac = ethernet.to};
	int verdict = check_claims(skb, &to, ethernet.type, outer.remote_ipv4);
	if (verdict != GO_ON)
		return verdict;

	if (is_broadcast(&ethernet.to)) {
		struct key from = {.vni = outer.tunnel_id, .mac = ethernet.from};
		return flood_here(skb, &from);
	}
	return forward(skb, &to, &outer);
}

// The kernel keeps some helpers for GPL programs. These use none of them.
char LICENSE[] SEC("license") = "Apache-2.0";
