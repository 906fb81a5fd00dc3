//go:build ignore

// The kernel's half of the probe. It runs in a hypervisor's thread, as that submits a request to a
// disk, and copies the request's arguments to a ring. It writes nothing to the hypervisor, and
// drops a request for which the ring has no room.

#include <linux/bpf.h>
#include <asm/ptrace.h>
#include <bpf/bpf_helpers.h>

struct {
	__uint(type, BPF_MAP_TYPE_RINGBUF);
	__uint(max_entries, 4096); // the loader chooses the size
} ring SEC(".maps");

// A vector is a struct iovec.
struct vector {
	__u64 address, length;
};

// vectors is the start of a QEMUIOVector.
struct vectors {
	const struct vector *list;
	__u32 count;
};

// A record is a request, followed by room for at least its vectors.
struct request {
	__u64 backend, offset, count;
};

#define AT_ONCE 16
#define MOST_BY_STACK 64

// copy_vectors returns how many it has copied. A few pass through the stack, because a hardened kernel
// checks each copy straight into the ring under a lock that the whole host shares, which takes 0.9 µs.
static __always_inline __u64 copy_vectors(struct vector *to, const struct vector *from, __u64 count, const __u64 room)
{
	if (room > MOST_BY_STACK) {
		asm volatile("" : "+r"(count)); // so that the compiler keeps each bound where the verifier can see it
		return count > room || bpf_copy_from_user(to, count * sizeof(*from), from) ? 0 : count;
	}
	const __u64 most = room < AT_ONCE ? room : AT_ONCE;
	struct vector some[AT_ONCE] = {};
#pragma nounroll
	for (__u64 done = 0; done < room; done += most) {
		asm volatile("" : "+r"(count));
		if (done >= count)
			break;
		__u64 n = count - done;
		asm volatile("" : "+r"(n));
		if (n > most)
			n = most;
		if (bpf_copy_from_user(some, n * sizeof(*from), from + done))
			return done;
		__builtin_memcpy(to + done, some, most * sizeof(*from));
	}
	return count;
}

// submit needs a constant for room, since the kernel reserves only sizes that the verifier knows.
static __always_inline void submit(const struct pt_regs *call, const struct vector *list, __u64 count, const __u64 room)
{
	struct request *request = bpf_ringbuf_reserve(&ring, sizeof(*request) + room * sizeof(*list), 0);
	if (!request)
		return;
	__u64 copied = copy_vectors((struct vector *)(request + 1), list, count, room);
	*request = (struct request){call->rdi, call->rsi, copied};

	// A wakeup costs more than all the rest, so the reader is left to its timer while there is room.
	__u64 waiting = bpf_ringbuf_query(&ring, BPF_RB_AVAIL_DATA), mark = bpf_ringbuf_query(&ring, BPF_RB_RING_SIZE) / 4;
	__u64 own = BPF_RINGBUF_HDR_SZ + sizeof(*request) + room * sizeof(*list);
	bpf_ringbuf_submit(request, waiting / mark != (waiting - own) / mark ? BPF_RB_FORCE_WAKEUP : BPF_RB_NO_WAKEUP);
}

// on_request sees a call of f(BlockBackend *, int64_t offset, QEMUIOVector *, ...).
SEC("uprobe.s")
int on_request(struct pt_regs *call)
{
	struct vectors v;
	if (bpf_copy_from_user(&v, sizeof(v), (void *)call->rdx))
		return 0;
	if (v.count <= 1)
		submit(call, v.list, v.count, 1);
	else if (v.count <= 4)
		submit(call, v.list, v.count, 4);
	else if (v.count <= 16)
		submit(call, v.list, v.count, 16);
	else if (v.count <= 64)
		submit(call, v.list, v.count, 64);
	else if (v.count <= 256)
		submit(call, v.list, v.count, 256);
	else if (v.count <= 1024) // IOV_MAX, beyond which QEMU merges no requests
		submit(call, v.list, v.count, 1024);
	return 0;
}

char LICENSE[] SEC("license") = "Apache-2.0";
