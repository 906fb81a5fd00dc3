package witness

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

const (
	// ArrivalName is what an Arrival's file is called in /proc.
	ArrivalName = "arrival"

	// MaxArrival is the largest memory that gets an Arrival.
	MaxArrival = 64 * fleet.MiB
)

// An Arrival keeps the evidence of what a copy's memory held when it was first resumed,
// at no cost to the pause: the guest notes each page's hash before it first writes the page.
// Every other page still holds what it arrived with. The hash has nothing in common with
// Ferry's own, and needs no key, because the lab's guests are not hostile.
type Arrival struct {
	hashes []atomic.Uint64 // by page; zero until the page is first written
	mapped []byte
}

// NewArrival returns the Arrival of a memory, and its file, which other processes may open.
func NewArrival(size fleet.Bytes) (*Arrival, *os.File, error) {
	fd, err := unix.MemfdCreate(ArrivalName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, fmt.Errorf("create the record of a copy's arrival: %w", err)
	}
	file := os.NewFile(uintptr(fd), ArrivalName)
	if err := file.Truncate(int64(size / fleet.PageSize * 8)); err != nil {
		return nil, nil, err
	}
	arrival, err := MapArrival(file, size)
	return arrival, file, err
}

// MapArrival maps the file of an Arrival.
func MapArrival(file *os.File, size fleet.Bytes) (*Arrival, error) {
	pages := int(size / fleet.PageSize)
	mapped, err := unix.Mmap(int(file.Fd()), 0, pages*8, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, fmt.Errorf("map the record of a copy's arrival: %w", err)
	}
	return &Arrival{unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&mapped[0])), pages), mapped}, nil
}

// Close unmaps the Arrival.
func (a *Arrival) Close() { unix.Munmap(a.mapped) }

// BeforeWrite must be called before each write to a page. Of two writers, the one that
// notes the page has read it before either wrote. A nil Arrival notes nothing.
func (a *Arrival) BeforeWrite(index int, page []byte) {
	if a != nil && a.hashes[index].Load() == 0 {
		a.hashes[index].CompareAndSwap(0, hashPage(page))
	}
}

// CameWith reports whether a page held want when the copy arrived. The caller must
// already have read the page as it is now.
func (a *Arrival) CameWith(index int, now, want []byte) bool {
	if noted := a.hashes[index].Load(); noted != 0 {
		return noted == hashPage(want)
	}
	return string(now) == string(want)
}

func hashPage(page []byte) uint64 { return xxh3.Hash(page) | 1 }
