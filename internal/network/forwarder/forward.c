//go:build ignore

// The kernel's half of the forwarder: one program for frames that come from a
// VM, and one for frames that come out of the tunnel. Neither ever lets a frame
// through to the host's own network stack, and every drop is counted.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

// The hop limit rides in the outer TTL, so the frame stays plain VXLAN, which
// any peer accepts. A frame survives about twenty redirects if it came from
// Ferry, and four if it came from a peer that starts at 64. It is never sent
// with so little left that it could expire, uncounted, in the underlay.
#define FIRST_TTL 255
#define REDIRECT_COST 8
#define LEAST_TTL 16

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

struct route {
	__u32 host;
	__u32 sequence; // only the agent reads these two
	__u8 ip[4];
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
	DROP_MALFORMED,
	DROP_UNKNOWN_HOST,
	DROP_UNKNOWN_PORT,
	DROP_FORGED_MAC,
	DROP_FORGED_IP,
	DROP_PROTOCOL,
	DROP_BROADCAST,
	DROP_UNKNOWN_IP,
	DROP_NO_ROUTE,
	DROP_NOT_HERE,
	DROP_HOP_LIMIT,
	DROP_PORT_FULL,
	DROP_PORT_GONE,
	DROP_TUNNEL,
	COUNTERS,
};

#define TABLE(name, key_type, value_type, size)        \
	struct {                                       \
		__uint(type, BPF_MAP_TYPE_HASH);       \
		__uint(map_flags, BPF_F_NO_PREALLOC);  \
		__uint(max_entries, size);             \
		__type(key, key_type);                 \
		__type(value, value_type);             \
	} name SEC(".maps")

// The sizes are four times a fleet of 120,000 VMs, and more than any has hosts
// or any host VMs. An unused entry costs 16 bytes.
TABLE(routes, struct key, struct route, 1 << 19);
TABLE(addresses, struct address, struct mac, 1 << 19);
TABLE(hosts, __u32, __u8, 1 << 17);
TABLE(ports, struct key, struct port, 1 << 12);
TABLE(guests, __u32, struct guest, 1 << 12); // by interface index

struct {
	__uint(type, BPF_MAP_TYPE_PERCPU_ARRAY);
	__uint(max_entries, COUNTERS);
	__type(key, enum counter);
	__type(value, __u64);
} counters SEC(".maps");

struct ethernet {
	struct mac to, from;
	__be16 type;
};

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

#define copy(to, from) __builtin_memcpy(to, from, sizeof(to))

static __always_inline int same(const __u8 *a, const __u8 *b, int len)
{
	__u8 difference = 0;
	for (int i = 0; i < len; i++)
		difference |= a[i] ^ b[i];
	return !difference;
}

static __always_inline int same_mac(const struct mac *a, const struct mac *b) { return same(a->bytes, b->bytes, ETH_ALEN); }

static __always_inline int is_broadcast(const struct mac *mac) { return mac->bytes[0] & 1; } // or multicast

// read_entry copies a table's value into out, and says whether there is one.
//
// One lookup cannot be trusted. The kernel replaces an entry by putting the new
// one first in its bucket and unlinking the old, and a lookup between the two can
// miss both. It then reuses the old one at once, so the value that a lookup found
// may be another key's by the time it is read. So an answer counts only when two
// lookups in a row give it, and no pointer into a table is ever kept.
static __always_inline int read_entry(void *table, const void *key, void *out, const int size)
{
	enum { UNKNOWN, ABSENT, COPIED } last = UNKNOWN;
#pragma unroll
	for (int i = 0; i < MOST_LOOKUPS; i++) {
		const void *value = bpf_map_lookup_elem(table, key);
		if (!value && last == ABSENT)
			return 0;
		if (value && last == COPIED && same(value, out, size))
			return 1;
		if (value)
			__builtin_memcpy(out, value, size);
		last = value ? COPIED : ABSENT;
	}
	return 0;
}

#define lookup(table, key, out) read_entry(table, key, out, sizeof(*(out)))

static __always_inline void count(enum counter counter, __u64 n)
{
	__u64 *total = bpf_map_lookup_elem(&counters, &counter);
	if (total)
		*total += n;
}

static __always_inline int drop(enum counter reason)
{
	count(reason, 1);
	return TC_ACT_SHOT;
}

// deliver queues the frame for a VM. It sends a clone, because only then does
// the kernel say whether the port had room.
static __always_inline int deliver(struct __sk_buff *skb, __u32 ifindex)
{
	long refused = bpf_clone_redirect(skb, ifindex, 0);
	if (refused)
		return drop(refused > 0 ? DROP_PORT_FULL : DROP_PORT_GONE);
	count(DELIVERED, 1);
	return TC_ACT_STOLEN;
}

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

// forward takes a frame to the VM with that key. It came from the host outer
// describes, or from a VM here if outer is null.
static __always_inline int forward(struct __sk_buff *skb, const struct key *to, const struct bpf_tunnel_key *outer)
{
	struct port port = {};
	int has_port = lookup(&ports, to, &port);
	if (has_port && (!port.only_from || (outer && outer->remote_ipv4 == port.only_from)))
		return deliver(skb, port.ifindex);

	struct route route = {};
	if (!lookup(&routes, to, &route))
		return drop(DROP_NO_ROUTE);
	__u32 host = route.host;
	if (host == self) // a staged copy that has just been committed, if anything
		return has_port ? deliver(skb, port.ifindex) : drop(DROP_NOT_HERE);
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
	return send(skb, to->vni, route.host, FIRST_TTL);
}

static __always_inline int resolve(__u32 vni, const struct arp *arp, struct mac *owner)
{
	struct address address = {.vni = vni};
	copy(address.ip, arp->target_ip);
	return lookup(&addresses, &address, owner);
}

// answer_arp turns a VM's request into the reply, so that nothing is flooded.
static __always_inline int answer_arp(struct __sk_buff *skb, const struct guest *guest, const struct arp *request)
{
	struct mac owner = {};
	if (!resolve(guest->key.vni, request, &owner))
		return drop(DROP_UNKNOWN_IP);
	if (same_mac(&owner, &guest->key.mac)) // an announcement: a reply would look like a conflict
		return drop(DROP_BROADCAST);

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

SEC("tc")
int from_vm(struct __sk_buff *skb)
{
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
	if (ethernet.type == bpf_htons(ETH_P_IP)) {
		__u8 source[4];
		if (bpf_skb_load_bytes(skb, ETH_HLEN + __builtin_offsetof(struct iphdr, saddr), source, sizeof(source)))
			return drop(DROP_MALFORMED);
		if (!same(source, guest->ip, sizeof(source)))
			return drop(DROP_FORGED_IP);
	} else if (ethernet.type == bpf_htons(ETH_P_ARP)) {
		struct arp arp;
		if (!load_arp(skb, &arp))
			return drop(DROP_MALFORMED);
		if (!same_mac(&arp.sender_mac, &guest->key.mac))
			return drop(DROP_FORGED_MAC);
		if (!same(arp.sender_ip, guest->ip, sizeof(arp.sender_ip)))
			return drop(DROP_FORGED_IP);
		if (arp.op == ARP_REQUEST)
			return answer_arp(skb, guest, &arp);
	} else {
		return drop(DROP_PROTOCOL);
	}
	if (is_broadcast(&ethernet.to))
		return drop(DROP_BROADCAST);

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
	count(BYTES_IN, skb->len);

	struct key to = {.vni = outer.tunnel_id, .mac = ethernet.to};
	if (is_broadcast(&ethernet.to)) {
		// Another vendor's bridge may flood ARP. Only the VM asked for hears it.
		struct arp arp;
		if (ethernet.type != bpf_htons(ETH_P_ARP) || !load_arp(skb, &arp))
			return drop(DROP_BROADCAST);
		if (!resolve(to.vni, &arp, &to.mac))
			return drop(DROP_UNKNOWN_IP);
		if (bpf_skb_store_bytes(skb, 0, &to.mac, sizeof(to.mac), 0))
			return drop(DROP_MALFORMED);
	}
	return forward(skb, &to, &outer);
}

// The kernel keeps some helpers for GPL programs. These use none of them.
char LICENSE[] SEC("license") = "Apache-2.0";
