// The limits on a guest's frames, and on the segments into which the kernel will cut one.
//
// A TAP takes a frame of any size, and any request to cut it up, whatever offloads the guest was
// offered. The kernel writes each segment's headers after the forwarder's checks. So a frame
// may be cut up only in ways that leave its segments meaning what the frame meant.

#pragma once

#include "tables.h"

// Set from package fleet. No network has a larger MTU.
volatile const __u32 max_mtu;

// UDP may be cut into IP fragments. In a longer frame their offsets would wrap around to zero,
// and the guest's data would be read as a UDP header.
#define LONGEST_UNCUT (ETH_HLEN + 40 + 0xffff)

// These two bound the work and the memory that one frame costs. They allow 64 KiB in
// segments of 64 bytes, and over three times the longest IPv4 header.
#define MOST_SEGMENTS 1024
#define LONGEST_HEADERS 256

// segments is how many frames this one will become, or a few more.
static __always_inline __u32 segments(const struct __sk_buff *skb)
{
	__u32 size = skb->gso_size;
	return size ? (skb->len + size - 1) / size : 1;
}

static __always_inline int is_too_large(const struct __sk_buff *skb)
{
	if (!skb->gso_size)
		return skb->len > ETH_HLEN + max_mtu;
	return skb->len > LONGEST_UNCUT || segments(skb) > MOST_SEGMENTS;
}

// has_large_segments takes the offset at which the frame's IP headers end. Every segment repeats those.
static __always_inline int has_large_segments(const struct __sk_buff *skb, __u32 headers)
{
	return skb->gso_size && (headers > LONGEST_HEADERS || headers + skb->gso_size > ETH_HLEN + max_mtu);
}
