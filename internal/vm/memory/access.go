package memory

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Read fills buf from the given page on. It goes through the file and not a
// mapping, so holes read as zeros and stay holes.
func (r Region) Read(page int, buf []byte) error {
	if _, err := r.File.ReadAt(buf, int64(page)*fleet.PageSize); err != nil {
		return fmt.Errorf("read the VM's memory at page %d: %w", page, err)
	}
	return nil
}

// write replaces whole pages from the given one on.
func (r Region) write(page int, data []byte) error {
	if _, err := r.File.WriteAt(data, int64(page)*fleet.PageSize); err != nil {
		return fmt.Errorf("write the VM's memory at page %d: %w", page, err)
	}
	return nil
}

// Fill writes pages that are still holes. In one step it allocates them, copies
// into them without zeroing first, and maps them in the hypervisor, so that
// the VM takes no faults when it resumes.
func (r Region) Fill(page int, data []byte) error {
	err := r.fillHoles(page, data)
	if errors.Is(err, unix.EEXIST) || errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.ENOENT) {
		return r.write(page, data) // the hypervisor or AllocateHuge has touched one of them
	}
	if err != nil {
		return fmt.Errorf("fill the VM's memory at page %d: %w", page, err)
	}
	return nil
}

func (r Region) fillHoles(page int, data []byte) error {
	arg := struct {
		to           uint64
		from         *byte
		length, mode uint64
		copied       int64
	}{to: r.address(page), from: &data[0], length: uint64(len(data))}
	_, err := ioctl(r.Faults, ioctlUffdCopy, unsafe.Pointer(&arg))
	return err
}

// MapAllocated maps every page that is not a hole in a hypervisor that has touched none
// of them, as Fill would have done. Only speed depends on it.
func (r Region) MapAllocated() error {
	spans, err := r.AllocatedSpans()
	for i := 0; i < len(spans) && err == nil; i++ {
		err = r.MapSpan(spans[i])
	}
	return err
}

// MapSpan is MapAllocated for a span that has no holes.
func (r Region) MapSpan(s Span) error {
	if _, err := r.mapExisting(s, 0); err != nil {
		return fmt.Errorf("map the VM's memory from page %d in its hypervisor: %w", s.First, err)
	}
	return nil
}

// Clear turns the whole region into holes.
func (r Region) Clear() error { return r.Punch(r.Whole()) }

// Punch turns a span into holes. In a huge page that the kernel cannot split, it leaves zeros instead.
func (r Region) Punch(s Span) error {
	err := whileOpen(r.File, func(fd uintptr) error {
		return unix.Fallocate(int(fd), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(s.First)*fleet.PageSize, int64(s.Len())*fleet.PageSize)
	})
	if err != nil {
		return fmt.Errorf("clear the VM's memory: %w", err)
	}
	return nil
}

// Allocated is how much of the region is not holes.
func (r Region) Allocated() (fleet.Bytes, error) {
	var stat unix.Stat_t
	if err := whileOpen(r.File, func(fd uintptr) error { return unix.Fstat(int(fd), &stat) }); err != nil {
		return 0, fmt.Errorf("measure the VM's memory: %w", err)
	}
	return min(fleet.Bytes(stat.Blocks)*512, r.Size), nil
}

// AllocatedSpans lists the parts of the region that are not holes, in order. It
// takes time in proportion to the region's size, which Allocated does not.
func (r Region) AllocatedSpans() (spans []Span, err error) {
	for end := int64(0); end < int64(r.Size); {
		first, err := r.File.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break // only holes are left
		}
		if err == nil {
			end, err = r.File.Seek(first, unix.SEEK_HOLE)
		}
		if err != nil {
			return nil, fmt.Errorf("find the holes in the VM's memory: %w", err)
		}
		spans = append(spans, Span{int(first / fleet.PageSize), int(end / fleet.PageSize)})
	}
	return spans, nil
}
