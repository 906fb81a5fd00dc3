// The tables that the programs share with the agent, and how to read and count safely.
//
// A new agent takes over the tables of the last, so the shape of a table never
// changes, though its size may grow (grow.go). What is new goes in a new table, whose
// name has at most 15 letters.

#pragma once

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/in6.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

// Two lookups of an entry nearly always agree. Each replacement may spoil two.
#define MOST_LOOKUPS 6

// Hosts' addresses are in this machine's byte order, as the tunnel's helpers
// have them. VMs' addresses are as they are on the wire.
volatile const __u32 self;   // this host
volatile const __u32 tunnel; // the VXLAN device's index

struct mac {
	__u8 bytes[ETH_ALEN];
};

struct key {
	__u32 vni;
	struct mac mac;
	__u16 zero;
};

struct address {
	__u32 vni;
	__u8 ip[4];
};

struct ip6 {
	__u8 bytes[16];
} __attribute__((aligned(4)));

// The key of a trie begins with how many of its bits count, which here is all.
#define ALL_BITS(key) (8 * (sizeof(key) - sizeof(__u32)))

struct key6 {
	__u32 bits;
	struct key key;
};

struct address6 {
	__u32 bits;
	__u32 vni;
	struct ip6 ip;
};

struct network {
	__u8 subnet[4], mask[4], dhcp_server[4];
	__u32 bits6; // no program reads this or subnet6 any longer
	struct ip6 subnet6, gateway6;
};

struct route {
	__u32 host;
	__u32 sequence;
	__u8 ip[4]; // only the agent reads this
};

struct port {
	__u32 ifindex;
	__u32 only_from; // while staged, the move's source; zero once delivering
};

struct guest {
	struct key key;
	__u8 ip[4];
	__u32 handing_over; // the agent is writing the VM's unread frames back
};

enum counter {
	BYTES_IN,
	BYTES_OUT,
	DELIVERED,
	REDIRECTED,
	HANDED_OVER,
	ARP_ANSWERED,
	FLOODED,
	DROP_MALFORMED,
	DROP_UNKNOWN_HOST,
	DROP_UNKNOWN_PORT,
	DROP_FORGED_MAC,
	DROP_FORGED_IP,
	DROP_PROTOCOL,
	DROP_BROADCAST,
	DROP_FLOOD_RATE,
	DROP_TENANT_TOO_LARGE,
	DROP_NO_ROUTE,
	DROP_NOT_HERE,
	DROP_HOP_LIMIT,
	DROP_PORT_FULL,
	DROP_PORT_GONE,
	DROP_TUNNEL,
	NEIGHBORS_ANSWERED,
	REQUESTS,
	DROP_FORGED_SERVER,
	DROP_REQUEST_LIMIT,
	DROP_NO_AGENT,
	DROP_TOO_LARGE,
	COUNTERS,
};

#define MAP(kind, name, key_type, value_type, size)    \
	struct {                                       \
		__uint(type, kind);                    \
		__uint(map_flags, BPF_F_NO_PREALLOC);  \
		__uint(max_entries, size);             \
		__type(key, key_type);                 \
		__type(value, value_type);             \
	} name SEC(".maps")

// An unused entry costs 16 bytes in a TABLE, and nothing in a TRIE, which is slower.
// So a TRIE is for what is large, often empty, and not needed by every frame.
#define TABLE(...) MAP(BPF_MAP_TYPE_HASH, __VA_ARGS__)
#define TRIE(...) MAP(BPF_MAP_TYPE_LPM_TRIE, __VA_ARGS__)

// The sizes are a little over fleet.MaxInterfaces, and more than any fleet has hosts
// or any host VMs.
TABLE(routes, struct key, struct route, 1 << 20);
TABLE(addresses, struct address, struct mac, 1 << 20);
TABLE(hosts, __u32, __u8, 1 << 17);
TABLE(ports, struct key, struct port, 1 << 12);
TABLE(guests, __u32, struct guest, 1 << 12); // by interface index, as are the next two
TABLE(guests6, __u32, struct ip6, 1 << 12);
TABLE(networks, __u32, struct network, 1 << 12);
TABLE(given, __u32, __u64, 1 << 12); // how many frames each port has been given, by interface index
TRIE(routes6, struct key6, struct ip6, 1 << 20);
TRIE(addresses6, struct address6, struct mac, 1 << 20);

// By interface index: the host from which a VM is coming, or has just come.
TABLE(came_from, __u32, __u32, 1 << 12);

// No program reads the next two. They are what one agent must tell the next.

// The one entry exists once a reflector has sent all the routes.
struct filling {
	__u8 incarnation[64]; // the store's at that time, padded with zeros
};
TABLE(filled, __u32, struct filling, 1);

struct tombstone {
	__u32 sequence;
	__u8 ip[4];
	struct ip6 ip6;
};
TRIE(tombstones, struct key6, struct tombstone, 1 << 22);

struct {
	__uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
	__uint(max_entries, 64); // room for more counters, which go at the end
	__type(key, enum counter);
	__type(value, __u64);
} totals SEC(".maps");

struct ethernet {
	struct mac to, from;
	__be16 type;
};

// GO_ON is the verdict of a check that a frame has passed.
#define GO_ON TC_ACT_UNSPEC

#define copy(to, from) __builtin_memcpy(to, from, sizeof(to))

static __always_inline int same(const __u8 *a, const __u8 *b, int len)
{
	__u8 difference = 0;
	for (int i = 0; i < len; i++)
		difference |= a[i] ^ b[i];
	return !difference;
}

// same_value is same for what is aligned to words, if its size is a multiple of one.
static __always_inline int same_value(const void *a, const void *b, const int size)
{
	if (size % 4)
		return same(a, b, size);
	typedef __u32 __attribute__((may_alias)) word;
	for (int i = 0; i < size / 4; i++)
		if (((const word *)a)[i] != ((const word *)b)[i])
			return 0;
	return 1;
}

static __always_inline int same_mac(const struct mac *a, const struct mac *b) { return same(a->bytes, b->bytes, ETH_ALEN); }

static __always_inline int is_broadcast(const struct mac *mac) { return mac->bytes[0] & 1; } // or multicast

// keep_whole stops the compiler from splitting a value into bytes, to each of which it would give
// eight bytes of a stack that has 512.
#define keep_whole(pointer) asm volatile("" : : "r"(pointer) : "memory")

// read_entry copies a table's value into out, and says whether there is one.
//
// One lookup cannot be trusted. The kernel replaces an entry by putting the new
// one first in its bucket and unlinking the old, and a lookup between the two can
// miss both. It then reuses the old one at once, so the value that a lookup found
// may be another key's by the time it is read. So an answer counts only when two
// lookups in a row give the same value at the same address. To be wrong then, that
// memory must go to another key, come back and go again, during the two lookups.
// No pointer into a table is ever kept.
static __always_inline int read_entry(void *table, const void *key, void *out, const int size)
{
	enum { UNKNOWN, ABSENT, COPIED } last = UNKNOWN;
	const void *copied_from = NULL;
#pragma unroll
	for (int i = 0; i < MOST_LOOKUPS; i++) {
		const void *value = bpf_map_lookup_elem(table, key);
		if (value) {
			if (last == COPIED && value == copied_from && same_value(value, out, size))
				return 1;
			__builtin_memcpy(out, value, size);
			keep_whole(out);
			last = COPIED;
			copied_from = value;
		} else {
			keep_whole(out); // or the compiler joins the two tests in a way that the verifier refuses
			if (last == ABSENT)
				return 0;
			last = ABSENT;
		}
	}
	return 0;
}

#define lookup(table, key, out) read_entry(table, key, out, sizeof(*(out)))

static __always_inline void count(enum counter counter, __u64 n)
{
	__u64 *total = bpf_map_lookup_elem(&totals, &counter);
	if (total)
		*total += n;
}

static __always_inline int drop(enum counter reason)
{
	count(reason, 1);
	return TC_ACT_SHOT;
}
