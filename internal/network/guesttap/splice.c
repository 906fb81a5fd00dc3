//go:build ignore

// The kernel's half of a guest's TAP: it joins that TAP to the VM's port, in both
// directions. Frames are only ever passed on, so one that is too large for the wire, or
// that lacks its checksum, stays so until a device needs it otherwise.

#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

volatile const __u32 port;        // the port's index
volatile const __u32 guest;       // and that of the guest's TAP
volatile const __u32 direct_mark; // on a frame that goes to the guest even while others are held
volatile const __u32 held_mark;   // on one that is to wait in the port

volatile const __u64 prompt_answer; // in nanoseconds

// The parts of state.flow. They share a word so that a frame announces itself and learns
// its way in one step, and so that the keeper can end the holding only if no frame has come.
#define HOLDING 1ULL            // frames for the guest stay in the port
#define UNDER_WAY 2ULL          // counts the frames that have yet to reach the port or the TAP
#define ARRIVALS (1ULL << 32)   // counts all frames

// The keeper maps this, and reads and writes it without a system call.
struct state {
	__u64 flow;

	__u64 last_sent; // when the guest last sent a frame

	// The guest is timed until it has given this many more prompt answers.
	__u64 answers_wanted;
	__u64 waiting_since; // since when the guest has had a frame, and has sent none
	__u64 longest_wait;
};

struct {
	__uint(type, BPF_MAP_TYPE_ARRAY);
	__uint(map_flags, BPF_F_MMAPABLE);
	__uint(max_entries, 1);
	__type(key, __u32);
	__type(value, struct state);
} shared SEC(".maps");

static __always_inline volatile struct state *get_state(void)
{
	__u32 only = 0;
	return bpf_map_lookup_elem(&shared, &only);
}

// pass queues a frame in the guest's TAP, and says whether there was room.
static __always_inline int pass(struct __sk_buff *skb, volatile struct state *state)
{
	// The hash chooses the queue. Computed afresh, it is the same for all of a flow's
	// frames, held or not. A marker names its queue.
	__u8 queue;
	if (skb->protocol == bpf_htons(ETH_P_LOOPBACK) && !bpf_skb_load_bytes(skb, ETH_HLEN, &queue, sizeof(queue))) {
		bpf_set_hash(skb, queue);
	} else {
		bpf_set_hash_invalid(skb);
		bpf_get_hash_recalc(skb);
	}
	if (state->answers_wanted && !state->waiting_since)
		state->waiting_since = bpf_ktime_get_ns();
	return !bpf_clone_redirect(skb, guest, 0);
}

// to_guest sees every frame that is about to be queued in the port.
SEC("tc")
int to_guest(struct __sk_buff *skb)
{
	volatile struct state *state = get_state();
	if (!state)
		return TC_ACT_OK;
	if (skb->mark == direct_mark)
		return pass(skb, state) ? TC_ACT_STOLEN : TC_ACT_SHOT;

	if (skb->mark == held_mark)
		return TC_ACT_OK;

	// Either way a clone is sent, because that has been queued when the call returns.
	int holding = __sync_fetch_and_add(&state->flow, ARRIVALS + UNDER_WAY) & HOLDING;
	int queued = !holding && pass(skb, state);
	if (!queued) {
		if (!holding) // the guest is behind, and later frames must wait behind this one
			__sync_fetch_and_or(&state->flow, HOLDING);
		skb->mark = held_mark;
		queued = !bpf_clone_redirect(skb, port, 0);
	}
	__sync_fetch_and_add(&state->flow, -UNDER_WAY);
	return queued ? TC_ACT_STOLEN : TC_ACT_SHOT;
}

static __always_inline void time_answer(volatile struct state *state, __u64 now)
{
	__u64 since = state->waiting_since;
	__u64 wanted = state->answers_wanted;
	if (!wanted || !since || since > now)
		return;
	state->waiting_since = 0;
	if (now - since > state->longest_wait)
		state->longest_wait = now - since;
	if (now - since < prompt_answer)
		state->answers_wanted = wanted - 1;
}

// from_guest gives the port every frame of the guest's. The forwarder judges it there.
SEC("tc")
int from_guest(struct __sk_buff *skb)
{
	volatile struct state *state = get_state();
	if (state) {
		__u64 now = bpf_ktime_get_ns();
		state->last_sent = now;
		time_answer(state, now);
	}
	return bpf_redirect(port, BPF_F_INGRESS);
}

// steer chooses among the queues of the guest's TAP. The kernel takes the remainder.
SEC("socket")
int steer(struct __sk_buff *skb) { return skb->hash & 0xffff; }

char LICENSE[] SEC("license") = "Apache-2.0";
