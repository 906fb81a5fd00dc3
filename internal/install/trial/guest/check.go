package guest

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// Port is where the guest answers requests over UDP. A request is the client's own
	// number in eight bytes, and the answer is a Reply. Both are big-endian.
	Port = 7777

	checkedMemory = 32 * fleet.MiB
	diskSize      = 4 * fleet.MiB

	// The guest rewrites a block of its disk every diskInterval.
	diskBlock    = 16 * fleet.PageSize
	diskInterval = 100 * time.Millisecond

	// The guest writes memory in batches, at most one every writeInterval.
	writeInterval = 5 * time.Millisecond
)

// A Reply says what the guest has found since it booted.
type Reply struct {
	Request uint64

	// Sweeps counts the passes in which the guest has read all the memory that it checks.
	// A request whose number has the bit Sweep starts one.
	Sweeps uint64

	PagesWritten, BadPages   uint64
	BlocksWritten, BadBlocks uint64 // of the disk; a request that fails counts as bad
	ClockStepsBack           uint64

	// FirstWrite is how long the first write to the latest page took. That is the write
	// which faults if the page is being tracked.
	FirstWrite time.Duration
}

// Sweep is the bit of a request's number that asks for a sweep.
const Sweep = 1 << 63

// An area is pages of which each is a function of its number and its version.
type area struct {
	versions []uint32
}

func (a area) contents(page int) *rand.PCG {
	return rand.NewPCG(uint64(page), uint64(a.versions[page]))
}

// renew fills words with the next version of a page.
func (a area) renew(page int, words []uint64) {
	a.versions[page]++
	contents := a.contents(page)
	for i := range words {
		words[i] = contents.Uint64()
	}
}

func (a area) intact(page int, words []uint64) bool {
	contents := a.contents(page)
	for _, word := range words {
		if word != contents.Uint64() {
			return false
		}
	}
	return true
}

type checker struct {
	sweepWanted chan struct{}

	mu    sync.Mutex
	found Reply
}

func (c *checker) note(update func(*Reply)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	update(&c.found)
}

func run(rate fleet.Rate) error {
	c := &checker{sweepWanted: make(chan struct{}, 1)}
	words, err := allocate(checkedMemory + diskBlock)
	if err != nil {
		return err
	}
	disk, err := os.OpenFile("/dev/vda", os.O_RDWR|unix.O_DIRECT, 0)
	if err != nil {
		return err
	}
	memory := newMemory(words[diskBlock/8:])
	go c.checkMemory(memory, rate)
	go c.checkDisk(disk, words[:diskBlock/8])
	return c.serve()
}

// allocate returns memory that is aligned to a page, as O_DIRECT needs.
func allocate(size fleet.Bytes) ([]uint64, error) {
	bytes, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("allocate %v: %w", size, err)
	}
	return unsafe.Slice((*uint64)(unsafe.Pointer(&bytes[0])), len(bytes)/8), nil
}

const wordsPerPage = fleet.PageSize / 8

type memory struct {
	area
	words []uint64
}

func newMemory(words []uint64) memory {
	m := memory{area{make([]uint32, len(words)/wordsPerPage)}, words}
	for page := range m.versions {
		m.renew(page, m.page(page))
	}
	return m
}

func (m memory) page(n int) []uint64 { return m.words[n*wordsPerPage:][:wordsPerPage] }

// checkMemory rewrites the pages in turn, and sweeps when it is asked to.
func (c *checker) checkMemory(m memory, rate fleet.Rate) {
	batch := max(1, int(rate.In(writeInterval)/fleet.PageSize))
	ticks := time.Tick(rate.Time(fleet.Bytes(batch) * fleet.PageSize))
	earlier := time.Now()
	for page := 0; ; {
		select {
		case <-c.sweepWanted:
			for page := range m.versions {
				c.checkPage(m, page)
			}
			c.note(func(r *Reply) { r.Sweeps++ })
		case <-ticks:
			for range batch {
				c.rewritePage(m, page)
				page = (page + 1) % len(m.versions)
			}
		}
		now := time.Now()
		if now.Before(earlier) || now.UnixNano() < earlier.UnixNano() {
			c.note(func(r *Reply) { r.ClockStepsBack++ })
		}
		earlier = now
	}
}

func (c *checker) checkPage(m memory, page int) {
	if !m.intact(page, m.page(page)) {
		c.note(func(r *Reply) { r.BadPages++ })
	}
}

func (c *checker) rewritePage(m memory, page int) {
	c.checkPage(m, page)
	began := time.Now()
	m.page(page)[0] = 0
	took := time.Since(began)
	m.renew(page, m.page(page))
	c.note(func(r *Reply) {
		r.PagesWritten++
		r.FirstWrite = took
	})
}

// checkDisk rewrites the blocks in turn. Its reads also show that a move keeps what a device
// has written to memory.
func (c *checker) checkDisk(disk *os.File, words []uint64) {
	blocks := area{make([]uint32, diskSize/diskBlock)}
	buffer := unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), diskBlock)
	for block := 0; ; block = (block + 1) % len(blocks.versions) {
		offset := int64(block) * diskBlock
		_, readErr := disk.ReadAt(buffer, offset)
		intact := blocks.versions[block] == 0 || blocks.intact(block, words)
		blocks.renew(block, words)
		_, writeErr := disk.WriteAt(buffer, offset)
		c.note(func(r *Reply) {
			r.BlocksWritten++
			if !intact || errors.Join(readErr, writeErr) != nil {
				r.BadBlocks++
			}
		})
		time.Sleep(diskInterval)
	}
}

// Blocks is the number of blocks on the guest's disk. Once it has written that many more, it has checked them all.
const Blocks = uint64(diskSize / diskBlock)

func (c *checker) serve() error {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: Port})
	if err != nil {
		return err
	}
	if err := HoldBursts(conn); err != nil {
		return err
	}
	packet := make([]byte, binary.Size(Reply{}))
	for {
		_, client, err := conn.ReadFromUDPAddrPort(packet)
		if err != nil {
			return err
		}
		var reply Reply
		c.note(func(found *Reply) { reply = *found })
		reply.Request = binary.BigEndian.Uint64(packet)
		if reply.Request&Sweep != 0 {
			select {
			case c.sweepWanted <- struct{}{}:
			default:
			}
		}
		if _, err := binary.Encode(packet, binary.BigEndian, reply); err != nil {
			return err
		}
		_, _ = conn.WriteToUDPAddrPort(packet, client) // the client counts a loss
	}
}

// HoldBursts gives a socket room for all the packets that have waited for a pause to end.
func HoldBursts(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, int(8*fleet.MiB))
	})
	return errors.Join(err, refused)
}
