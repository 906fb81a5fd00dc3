// The detour on which a guest's checksums are written before its frames are checked.
// checksums.go says why.

#pragma once

#include "tables.h"

// The two ends of the checksum link. They are set before any port is connected.
__u32 checksum_entrance, checksum_exit;

// The kernel has been seen to check where a large frame's checksum goes. See probe.go.
__u32 kernel_checks_place;

// has_open_checksum reports whether a device has yet to compute the frame's checksum. A program
// cannot read that, but the kernel declines to adjust a checksum in such a frame. So this asks
// it to adjust two bytes as if they were one, and then puts them back. An error counts as yes.
static __always_inline int has_open_checksum(struct __sk_buff *skb)
{
	__u16 before, after;
	if (bpf_skb_load_bytes(skb, 0, &before, sizeof(before)) || bpf_l4_csum_replace(skb, 0, 0, 1, sizeof(before)) ||
	    bpf_skb_load_bytes(skb, 0, &after, sizeof(after)))
		return 1;
	return before == after || bpf_skb_store_bytes(skb, 0, &before, sizeof(before), 0);
}

// needs_detour is asked once each time that a frame comes in at a port. On its detour, a
// frame is marked with its port's index. No guest can set a mark.
static __always_inline int needs_detour(struct __sk_buff *skb)
{
	int has_come_back = skb->mark == skb->ifindex;
	skb->mark = 0;
	return !has_come_back && has_open_checksum(skb);
}

// detour sends a frame that has yet to be cut up straight to the exit, if the kernel can be
// trusted with it. That leads through the same queues, so it cannot overtake the smaller frames of its flow.
static __always_inline int detour(struct __sk_buff *skb)
{
	skb->mark = skb->ifindex;
	return skb->gso_size && kernel_checks_place ? bpf_redirect(checksum_exit, BPF_F_INGRESS) : bpf_redirect(checksum_entrance, 0);
}

// back_to_port runs at the exit.
SEC("tc")
int back_to_port(struct __sk_buff *skb) { return bpf_redirect(skb->mark, BPF_F_INGRESS); }
