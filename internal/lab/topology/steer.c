//go:build ignore

// The programs on a node's NIC that choose which CPU carries a packet through the lab's
// switches. steer.go says why.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/pkt_cls.h>
#include <linux/udp.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#define MAX_CPUS 1024
#define MOST_TRIES 32 // to find a free CPU
#define VXLAN_PORT 4789
#define VXLAN_HLEN 8
#define DSCP_BITS 0xfc
#define NETWORK_CONTROL 0xc0
#define DETOUR_MARK 0x4c414201

volatile const __u32 cpus; // how many the lab may use

// A VM is busy once it has sent busy_packets in one window.
volatile const __u64 window_ns;
volatile const __u32 busy_packets;
volatile const __u64 claim_ns; // how long one packet claims its CPUs for

// The lab's CPUs are numbered from zero, as in the mask for receive packet steering.
volatile const __u16 place_of_cpu[MAX_CPUS];

struct core {
	__u64 vm_until;   // a busy VM runs here
	__u64 lane_until; // a busy VM's packets cross the switches here
	__be32 host;      // of the VM that runs here
	__u32 lane_owner;
};

struct sender {
	__u64 window_began;
	__u64 busy_until;
	__u32 packets; // in the window
	__u32 id;
	__u32 lane_offset; // of the lane that leads to it, from the place that its id picks
	__u32 is_client; // and so no VM
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(max_entries, MAX_CPUS);
	__type(key, __u32);
	__type(value, struct core);
} cores SEC(".maps");

struct {
	__uint(type, BPF_MAP_TYPE_HASH);
	__uint(map_flags, BPF_F_NO_PREALLOC);
	__uint(max_entries, 1 << 14);
	__type(key, __u8[ETH_ALEN]);
	__type(value, struct sender);
} senders SEC(".maps");

// The kernel cuts the range of hashes into equal parts, one for each CPU of the mask.
static __always_inline __u32 place_of_hash(__u32 hash) { return (__u64)hash * cpus >> 32; }

static __always_inline int steer_to(struct __sk_buff *skb, __u32 place)
{
	__u32 part = 0xffffffff / cpus;
	bpf_set_hash(skb, part * place + part / 2);
	return TC_ACT_UNSPEC;
}

// next_free returns the first unclaimed place after one, or else one that no busy VM runs on.
static __always_inline __u32 next_free(__u32 place, __u64 now)
{
	__u32 best = place;
	for (__u32 step = 1; step < MOST_TRIES && step < cpus; step++) {
		__u32 next = (place + step) % cpus;
		struct core *core = bpf_map_lookup_elem(&cores, &next);
		if (!core || core->vm_until > now)
			continue;
		if (core->lane_until < now)
			return next;
		best = next;
	}
	return best;
}

// steer_pages keeps pages off the cores of other hosts' busy VMs. A real NIC does not spare
// the VMs of its own host, and so neither does this.
static __always_inline int steer_pages(struct __sk_buff *skb, __be32 to)
{
	__u64 now = bpf_ktime_get_ns();
	__u32 place = place_of_hash(bpf_get_hash_recalc(skb));
	struct core *core = bpf_map_lookup_elem(&cores, &place);
	if (core && ((core->vm_until > now && core->host != to) || core->lane_until > now))
		return steer_to(skb, next_free(place, now));
	return TC_ACT_UNSPEC;
}

// inner_frame reads the header of the tenant's frame in a packet, if there is one.
static __always_inline int inner_frame(struct __sk_buff *skb, const struct iphdr *ip, struct ethhdr *frame)
{
	const int udp_at = ETH_HLEN + sizeof(*ip);
	struct udphdr udp;
	return ip->protocol == IPPROTO_UDP && !bpf_skb_load_bytes(skb, udp_at, &udp, sizeof(udp)) && udp.dest == bpf_htons(VXLAN_PORT) &&
	       !bpf_skb_load_bytes(skb, udp_at + sizeof(udp) + VXLAN_HLEN, frame, sizeof(*frame));
}

// count_packet returns the packet's sender, unless this is its first.
static __always_inline struct sender *count_packet(const __u8 *mac, __u64 now)
{
	struct sender *sender = bpf_map_lookup_elem(&senders, mac);
	if (!sender) {
		struct sender first = {};
		bpf_map_update_elem(&senders, mac, &first, BPF_NOEXIST);
		return NULL;
	}
	if (!sender->id)
		sender->id = bpf_get_prandom_u32();
	if (now > sender->window_began + window_ns) {
		sender->window_began = now;
		sender->packets = 0;
	}
	if (++sender->packets >= busy_packets)
		sender->busy_until = now + 2 * window_ns;
	return sender;
}

// lane_of keeps a lane until another needs its core, since a change can reorder packets.
static __always_inline __u32 lane_of(struct sender *owner, __u64 now)
{
	__u32 place = (owner->id % cpus + owner->lane_offset) % cpus;
	struct core *core = bpf_map_lookup_elem(&cores, &place);
	if (core && (core->vm_until > now || (core->lane_until > now && core->lane_owner != owner->id))) {
		place = next_free(place, now);
		owner->lane_offset = place + cpus - owner->id % cpus;
	} else if (core && owner->busy_until > now) {
		core->lane_until = now + claim_ns;
		core->lane_owner = owner->id;
	}
	return place;
}

// is_passed_on says whether a host has redirected the packet or handed it over, which lowers its
// TTL from 255. No VM runs on the core that does that, and a whole port's frames can overflow a lane.
static __always_inline int is_passed_on(const struct iphdr *ip) { return ip->ttl > IPDEFTTL && ip->ttl < MAXTTL; }

static __always_inline int leave(struct __sk_buff *skb, int may_detour)
{
	struct iphdr ip;
	if (bpf_skb_load_bytes(skb, ETH_HLEN, &ip, sizeof(ip)))
		return TC_ACT_UNSPEC;
	if ((ip.tos & DSCP_BITS) && (ip.tos & DSCP_BITS) != NETWORK_CONTROL)
		return steer_pages(skb, ip.daddr);
	__u32 here = place_of_cpu[bpf_get_smp_processor_id() % MAX_CPUS];
	struct ethhdr frame;
	if (!may_detour || skb->mark == DETOUR_MARK || is_passed_on(&ip) || !inner_frame(skb, &ip, &frame))
		return steer_to(skb, here);

	__u64 now = bpf_ktime_get_ns();
	struct sender *vm = count_packet(frame.h_source, now);
	struct core *own = bpf_map_lookup_elem(&cores, &here);
	if (!vm || vm->is_client || vm->busy_until < now || !own)
		return steer_to(skb, here);
	own->vm_until = now + claim_ns;
	own->host = ip.saddr;

	// Each receiver has its own lane: one lane for all of a VM's packets would fill before the VM's core.
	struct sender *receiver = bpf_map_lookup_elem(&senders, frame.h_dest);
	steer_to(skb, lane_of(receiver ? receiver : vm, now));
	skb->mark = DETOUR_MARK;
	return bpf_redirect(skb->ifindex, BPF_F_INGRESS);
}

SEC("tc")
int leave_unshaped(struct __sk_buff *skb) { return leave(skb, 0); }

SEC("tc")
int leave_shaped(struct __sk_buff *skb) { return leave(skb, 1); }

// end_detour runs on a packet's lane, and sends the packet out again.
SEC("tc")
int end_detour(struct __sk_buff *skb) { return skb->mark == DETOUR_MARK ? bpf_redirect(skb->ifindex, 0) : TC_ACT_UNSPEC; }

char LICENSE[] SEC("license") = "Apache-2.0";
