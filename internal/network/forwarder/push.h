// Routes that the controller pushes to a host whose agent is silent (package push).
//
// They have a table of their own, so that no program races with the agent for a route. A pushed
// route counts only while the agent's route for that VM is older.

#pragma once

#include "tables.h"

#define PUSH_TYPE 0x88b6 // an experimental EtherType, under VNI 0, which no tenant has
#define MOST_PUSHED 36

struct whereabouts {
	__u32 host;
	__u32 sequence;
};

struct push_key {
	__u64 halves[2];
};

struct push {
	union {
		struct {
			struct key key;
			struct whereabouts is;
		};
		__u64 words[3];
	};
	__u64 tag;
};

TABLE(push_keys, __u32, struct push_key, 1);
TRIE(pushed, struct key6, struct whereabouts, 1 << 20);

// take_pushed changes a route to what has been pushed, if that is newer.
static __noinline void take_pushed(const struct key *key, struct route *route)
{
	struct key6 whole = {ALL_BITS(whole), *key};
	struct whereabouts is = {};
	if (lookup(&pushed, &whole, &is) && is.sequence > route->sequence) {
		route->host = is.host;
		route->sequence = is.sequence;
	}
}

static __always_inline void sip_rounds(__u64 v[4], const int rounds)
{
#pragma unroll
	for (int i = 0; i < rounds; i++) {
		v[0] += v[1];
		v[2] += v[3];
		v[1] = __builtin_rotateleft64(v[1], 13) ^ v[0];
		v[3] = __builtin_rotateleft64(v[3], 16) ^ v[2];
		v[0] = __builtin_rotateleft64(v[0], 32) + v[3];
		v[2] += v[1];
		v[1] = __builtin_rotateleft64(v[1], 17) ^ v[2];
		v[3] = __builtin_rotateleft64(v[3], 21) ^ v[0];
		v[2] = __builtin_rotateleft64(v[2], 32);
	}
}

// tag_of is SipHash-2-4 of the route. The kernel offers these programs no keyed hash.
static __always_inline __u64 tag_of(const struct push *push, const struct push_key *key)
{
	const __u64 *k = key->halves, length = sizeof(push->words);
	__u64 v[4] = {k[0] ^ 0x736f6d6570736575, k[1] ^ 0x646f72616e646f6d, k[0] ^ 0x6c7967656e657261, k[1] ^ 0x7465646279746573};
#pragma unroll
	for (int i = 0; i < 4; i++) {
		__u64 word = i < 3 ? push->words[i] : length << 56;
		v[3] ^= word;
		sip_rounds(v, 2);
		v[0] ^= word;
	}
	v[2] ^= 0xff;
	sip_rounds(v, 4);
	return v[0] ^ v[1] ^ v[2] ^ v[3];
}

struct pushing {
	struct __sk_buff *skb;
	struct push_key key;
};

// learn_route returns 1 to end the frame, at its last route or at a forged one.
static long learn_route(__u32 number, struct pushing *pushing)
{
	struct push push;
	if (bpf_skb_load_bytes(pushing->skb, ETH_HLEN + number * sizeof(push), &push, sizeof(push)))
		return 1;
	if (push.tag != tag_of(&push, &pushing->key)) {
		count(DROP_FORGED_SERVER, 1);
		return 1;
	}
	struct route route = {};
	if (!lookup(&routes, &push.key, &route))
		return 0;
	take_pushed(&push.key, &route);
	if (push.is.sequence <= route.sequence)
		return 0;
	struct key6 whole = {ALL_BITS(whole), push.key};
	__u8 admitted = 1; // the VM's new host may have joined the fleet since
	bpf_map_update_elem(&hosts, &push.is.host, &admitted, BPF_NOEXIST);
	bpf_map_update_elem(&pushed, &whole, &push.is, BPF_ANY);
	return 0;
}

static __noinline int learn_routes(struct __sk_buff *skb)
{
	struct pushing pushing = {skb};
	__u32 only = 0;
	if (!lookup(&push_keys, &only, &pushing.key))
		return drop(DROP_PROTOCOL);
	bpf_loop(MOST_PUSHED, learn_route, &pushing, 0);
	return TC_ACT_STOLEN;
}
