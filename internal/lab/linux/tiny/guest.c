// The tiny guest: a Multiboot kernel that polls a legacy virtio NIC, and answers the protocol of
// package service. See tiny.go.

typedef unsigned char u8;
typedef unsigned short u16;
typedef unsigned int u32;
typedef unsigned long long u64;

enum {
	PAGE = 4096,
	FIRST_USED = 16 << 20,
	USED_PAGES = (256 << 20) / PAGE,
	TICKS_PER_WRITE = 1 << 19, // 20 MB/s at 2.6 GHz
};

// Registers and flags of the virtio specification's legacy interface.
enum { QUEUE_ADDRESS = 8, QUEUE_SIZE = 12, QUEUE_SELECT = 14, QUEUE_NOTIFY = 16, STATUS = 18 };
enum { FOUND = 3, READY = 7, DEVICE_WRITES = 2, NO_SIGNAL = 1 };
enum { RECEIVE, SEND, MAX_SLOTS = 1024, BUFFER = 2048 };

// Offsets in a buffer, which opens with virtio's header.
enum { ETHERNET = 10, IP = ETHERNET + 14, UDP = IP + 20, MESSAGE = UDP + 8 };
enum { OP = MESSAGE + 2, REGISTER, VALUE = MESSAGE + 12, MESSAGE_END = MESSAGE + 44 };
enum { ADD = 2, WRITE, REGISTERS = 16 };

struct descriptor { u64 address; u32 length; u16 flags, next; };
struct available { u16 flags, index, ring[]; };
struct used { u16 flags, index; struct { u32 slot, length; } ring[]; };

static struct queue {
	u8 rings[8 * PAGE], buffers[MAX_SLOTS][BUFFER];
	volatile struct descriptor *descriptors;
	volatile struct available *available;
	volatile struct used *used;
	u16 slots, seen;
} __attribute__((aligned(PAGE))) queues[2];

static u16 port;
static u64 registers[REGISTERS];

asm(".align 4\n .long 0x1BADB002, 0, -0x1BADB002\n .globl _start\n _start: mov $0x80000, %esp\n call run");

#define out(port, value) asm volatile("out %0, %1" : : "a"(value), "d"((u16)(port)) : "memory")
#define in(port, type) ({ type value; asm volatile("in %1, %0" : "=a"(value) : "d"((u16)(port))); value; })
#define fence() asm volatile("mfence" : : : "memory")

static u32 read_pci(u32 device, u32 offset) {
	out(0xCF8, 1u << 31 | device << 11 | offset);
	return in(0xCFC, u32);
}

static void offer(u16 number, u16 slot, u32 length) {
	struct queue *q = &queues[number];
	q->descriptors[slot] = (struct descriptor){(u32)q->buffers[slot], length, number == RECEIVE ? DEVICE_WRITES : 0};
	q->available->ring[q->available->index % q->slots] = slot;
	fence();
	q->available->index++;
	fence();
	if (!(q->used->flags & NO_SIGNAL))
		out(port + QUEUE_NOTIFY, number);
}

static void start_nic(void) {
	u32 device = 0;
	while (read_pci(device, 0) != 0x10001AF4)
		device++;
	port = read_pci(device, 0x10) & ~3;
	u16 command = read_pci(device, 4) | 5; // ports and DMA
	out(0xCFC, command);
	out(port + STATUS, (u8)FOUND);
	for (u16 number = RECEIVE; number <= SEND; number++) {
		struct queue *q = &queues[number];
		out(port + QUEUE_SELECT, number);
		q->slots = in(port + QUEUE_SIZE, u16);
		q->descriptors = (void *)q->rings;
		q->available = (void *)&q->descriptors[q->slots];
		q->used = (void *)(((u32)&q->available->ring[q->slots + 1] + PAGE - 1) & -PAGE);
		q->available->flags = NO_SIGNAL;
		out(port + QUEUE_ADDRESS, (u32)q->rings / PAGE);
	}
	out(port + STATUS, (u8)READY);
	for (u16 slot = 0; slot < queues[RECEIVE].slots; slot++)
		offer(RECEIVE, slot, BUFFER);
}

// swap exchanges two neighbouring fields.
static void swap(u8 *first, u32 length) {
	for (u8 *at = first; at < first + length; at++) {
		u8 held = at[0];
		at[0] = at[length], at[length] = held;
	}
}

static void answer(volatile u8 *request, u32 length) {
	if (length < MESSAGE_END || request[MESSAGE] != 'F' || request[MESSAGE + 1] != 'Q')
		return;
	struct queue *q = &queues[SEND];
	while ((u16)(q->available->index - q->used->index) == q->slots)
		;
	u16 slot = q->available->index % q->slots;
	u8 *reply = q->buffers[slot];
	for (u32 i = ETHERNET; i < length; i++)
		reply[i] = request[i];

	u64 *value = (u64 *)&reply[VALUE], *held = &registers[reply[REGISTER] % REGISTERS];
	if (reply[OP] == ADD)
		*held += __builtin_bswap64(*value);
	if (reply[OP] == WRITE)
		*held = __builtin_bswap64(*value);
	*value = __builtin_bswap64(*held);
	reply[MESSAGE + 1] = 'R', reply[OP] = reply[REGISTER] = 0;
	swap(&reply[ETHERNET], 6), swap(&reply[IP + 12], 4), swap(&reply[UDP], 2);
	reply[UDP + 6] = reply[UDP + 7] = 0; // no checksum
	offer(SEND, slot, length);
}

static u32 next_random(void) {
	static u32 state = 1;
	state ^= state << 13, state ^= state >> 17;
	return state ^= state << 5;
}

static void write_page(u32 page) {
	volatile u32 *words = (u32 *)(FIRST_USED + page * PAGE);
	for (u32 i = 0; i < PAGE / 4; i++)
		words[i] = next_random();
}

// An emulator's own migration misses the writes of a guest that never flushes its TLB.
static void flush_tlb(void) { asm volatile("mov %%cr4, %%eax\n xor $16, %%eax\n mov %%eax, %%cr4" : : : "eax"); }

void run(void) {
	for (u32 page = 0; page < USED_PAGES; page++)
		write_page(page);
	start_nic();
	struct queue *q = &queues[RECEIVE];
	for (u32 wrote = 0;;) {
		if (q->seen != q->used->index) {
			u32 at = q->seen++ % q->slots, slot = q->used->ring[at].slot;
			flush_tlb();
			answer(q->buffers[slot], q->used->ring[at].length);
			offer(RECEIVE, slot, BUFFER);
		} else if ((u32)__builtin_ia32_rdtsc() - wrote > TICKS_PER_WRITE) {
			wrote = __builtin_ia32_rdtsc();
			flush_tlb();
			write_page(next_random() % USED_PAGES);
		}
	}
}
