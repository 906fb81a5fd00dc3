// Broadcast and multicast.
//
// The sender's host makes one copy of the frame for each VM of the tenant, and
// addresses it to that VM's MAC, as RFC 6085 allows. A copy is then an ordinary
// frame: it follows one route, waits through a pause and is redirected, so a
// move can neither lose nor double it. One copy for each host could not do that,
// because the two hosts of a move would have to agree on which of them delivers it.

#pragma once

#include "route.h"
#include "sizes.h"

// A copy costs its port this much time, and a port earns time as the clock runs.
// That allows each port 10,000 frames, 100,000 copies or 1 Gb/s of copies a
// second. A frame that has yet to be cut up counts once for each segment. A copy
// takes the kernel about 2 µs.
#define COPY_NS 10000
#define BYTE_NS 8
#define LEAST_COPIES 10
#define BURST_NS 250000000

// A number that no member has any more costs one lookup, which takes under 100 ns.
#define VACANCIES_PER_COPY 100

// A tenant's members are numbered from 0. A member keeps its number for as long
// as it exists, so that no change to the list makes a frame skip or repeat another.
struct member {
	__u32 bits;
	__u32 vni;
	__u32 number;
};

struct tenant {
	__u32 numbers;   // every member's number is lower
	__u32 too_large; // the tenant has more members than the agent lists
};

// A sender is a port. All that other vendors' hosts flood to one tenant counts
// as one more, whose port is the tunnel.
struct sender {
	__u32 ifindex;
	__u32 vni;
};

// Only the tenants that have a port on this host are listed.
TABLE(tenants, __u32, struct tenant, 1 << 12);
TABLE(vacancies, __u32, __u32, 1 << 12); // by VNI: how many of those numbers no member has
TRIE(members, struct member, struct mac, 1 << 20);
TABLE(spent_until, struct sender, __u64, 1 << 13); // on the kernel's clock

// charge takes the cost of a frame from its sender, and says whether it could.
// It reads the entry in place, which is safe because none is ever replaced.
static __always_inline int charge(const struct __sk_buff *skb, __u32 vni, __u64 copies)
{
	struct sender sender = {skb->ifindex, vni};
	__u64 now = bpf_ktime_get_ns();
	__u64 cost = (copies > LEAST_COPIES ? copies : LEAST_COPIES) * ((__u64)segments(skb) * COPY_NS + (__u64)skb->len * BYTE_NS);
	if (skb->gso_size && cost > BURST_NS) // the sender may overdraw by one frame, but not by one that is many
		return 0;
	__u64 *until = bpf_map_lookup_elem(&spent_until, &sender);
	if (!until) {
		now += cost;
		bpf_map_update_elem(&spent_until, &sender, &now, BPF_NOEXIST);
		return 1;
	}
	if (*until > now + BURST_NS)
		return 0;
	if (*until < now)
		*until = now;
	__sync_fetch_and_add(until, cost);
	return 1;
}

struct flooding {
	struct __sk_buff *skb;
	struct key from;
};

// find_recipient gives the key of the member with that number, unless there is
// none or it is the sender.
static __always_inline int find_recipient(const struct flooding *flooding, __u32 number, struct key *to)
{
	struct member member = {ALL_BITS(member), flooding->from.vni, number};
	to->vni = member.vni;
	return lookup(&members, &member, &to->mac) && !same_mac(&to->mac, &flooding->from.mac);
}

static __always_inline int readdress(struct __sk_buff *skb, const struct key *to)
{
	if (!bpf_skb_store_bytes(skb, 0, &to->mac, sizeof(to->mac), 0))
		return 1;
	count(DROP_MALFORMED, 1);
	return 0;
}

static long copy_to_member(__u32 number, struct flooding *flooding)
{
	struct key to = {};
	if (!find_recipient(flooding, number, &to) || !readdress(flooding->skb, &to))
		return 0;
	if (forward(flooding->skb, &to, NULL) == TC_ACT_REDIRECT)
		bpf_clone_redirect(flooding->skb, tunnel, 0); // the tunnel counts its own drops
	return 0;
}

static long copy_to_local_member(__u32 number, struct flooding *flooding)
{
	struct key to = {};
	struct port port = {};
	if (find_recipient(flooding, number, &to) && lookup(&ports, &to, &port) && !port.only_from && readdress(flooding->skb, &to))
		forward(flooding->skb, &to, NULL);
	return 0;
}

static __always_inline int replicate(struct __sk_buff *skb, const struct key *from, void *make_copy)
{
	struct tenant tenant = {};
	if (!lookup(&tenants, &from->vni, &tenant))
		return drop(DROP_BROADCAST);
	if (tenant.too_large)
		return drop(DROP_TENANT_TOO_LARGE);
	__u32 vacant = 0;
	if (!lookup(&vacancies, &from->vni, &vacant) || vacant > tenant.numbers)
		vacant = 0;
	if (!charge(skb, from->vni, tenant.numbers - vacant + vacant / VACANCIES_PER_COPY))
		return drop(DROP_FLOOD_RATE);
	struct flooding flooding = {skb, *from};
	bpf_loop(tenant.numbers, make_copy, &flooding, 0);
	count(FLOODED, 1);
	return TC_ACT_STOLEN;
}

// flood sends a VM's frame to every other VM of its tenant.
static __always_inline int flood(struct __sk_buff *skb, const struct key *from) { return replicate(skb, from, copy_to_member); }

// flood_here gives a frame to the tenant's VMs on this host. It is for frames from
// other vendors' hosts, which send one copy to each host that has a type-3 route.
static __always_inline int flood_here(struct __sk_buff *skb, const struct key *from) { return replicate(skb, from, copy_to_local_member); }
