// A guest's DHCP requests and router solicitations, which its own host's agent answers.

#pragma once

#include "tables.h"

#define DHCP_SERVER bpf_htons(67)
#define DHCP_CLIENT bpf_htons(68)
#define DHCP6_CLIENT bpf_htons(546)
#define DHCP6_SERVER bpf_htons(547)

// Set from tuning.go and package fleet.
volatile const __u64 request_interval_ns;
volatile const __u64 request_burst;
volatile const __u8 server_mac[ETH_ALEN];

// A request is a frame on its way to the agent. Clients' are under 600 bytes.
struct request {
	__u32 ifindex;
	__u32 size;
	__u8 frame[1008];
};

// The ring holds 256 requests. If it is full, as while no agent runs, guests ask again.
struct {
	__uint(type, BPF_MAP_TYPE_RINGBUF);
	__uint(max_entries, 1 << 18);
} requests SEC(".maps");

// By interface index: the time until which the guest has used up its requests.
TABLE(requests_spent, __u32, __u64, 1 << 12);

static __always_inline struct mac server(void)
{
	return (struct mac){{server_mac[0], server_mac[1], server_mac[2], server_mac[3], server_mac[4], server_mac[5]}};
}

// may_ask bounds each guest's requests, so that none can keep the agent from the others.
static __always_inline int may_ask(__u32 ifindex)
{
	__u64 now = bpf_ktime_get_ns();
	__u64 spent = 0;
	if (!lookup(&requests_spent, &ifindex, &spent))
		return 0;
	spent = (spent > now ? spent : now) + request_interval_ns;
	if (spent > now + request_burst * request_interval_ns)
		return 0;
	return !bpf_map_update_elem(&requests_spent, &ifindex, &spent, BPF_EXIST);
}

// ask_agent ends a frame's way. Its source address does not matter, because the
// answer goes only to the port that it came from.
static __noinline int ask_agent(struct __sk_buff *skb)
{
	__u64 size = skb->len;
	if (size < ETH_HLEN || size > sizeof(((struct request *)0)->frame))
		return drop(DROP_MALFORMED);
	if (!may_ask(skb->ifindex))
		return drop(DROP_REQUEST_LIMIT);
	struct request *request = bpf_ringbuf_reserve(&requests, sizeof(*request), 0);
	if (!request)
		return drop(DROP_NO_AGENT);
	request->ifindex = skb->ifindex;
	request->size = size;
	barrier_var(size); // the verifier must see the bounds of this very value
	if (size < 1 || size > sizeof(request->frame) || bpf_skb_load_bytes(skb, 0, request->frame, size))
		request->size = 0;
	bpf_ringbuf_submit(request, 0);
	count(REQUESTS, 1);
	return TC_ACT_STOLEN;
}
