package memory

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
)

// A block is the memory that one huge page, or one page table, maps. Tracking is
// turned on and off a block at a time, so that a VM pays only for the blocks that are
// being watched.

// HugePageSize is the size of a block. A hypervisor gets huge pages only if it maps the
// memory at a multiple of this.
const HugePageSize = 2 * fleet.MiB

const blockPages = int(HugePageSize / fleet.PageSize)

func blocksFor(pages int) int { return (pages + blockPages - 1) / blockPages }

// blocks returns the pages from the block first up to, and without, the block end.
func (r Region) blocks(first, end int) Span {
	return Span{first * blockPages, min(end*blockPages, r.Pages())}
}

// watch starts tracking in the blocks of a span that this tracker has not used before.
// Their pages then count as written, unless the caller is about to protect them anyway.
func (t *Tracker) watch(s Span, aboutToProtect bool) error {
	first, end := s.First/blockPages, blocksFor(s.End)
	if s.First < 0 || end > len(t.watched) {
		return fmt.Errorf("track pages %d to %d: the VM has only %d pages", s.First, s.End, t.region.Pages())
	}
	for first < end && t.watched[first].Load() {
		first++
	}
	if first >= end {
		return nil
	}
	t.changing.Lock()
	defer t.changing.Unlock()
	for _, run := range t.unwatched(first, end) {
		staysProtected := aboutToProtect && s.First <= run.First && run.End <= s.End
		if err := t.region.beginTracking(run, staysProtected); err != nil {
			return err
		}
		for block := run.First / blockPages; block < blocksFor(run.End); block++ {
			t.watched[block].Store(true)
		}
	}
	return nil
}

// unwatched returns the pages of those blocks, from first up to end, that this tracker has not used.
func (t *Tracker) unwatched(first, end int) (runs []Span) {
	for block := first; block < end; block++ {
		if t.watched[block].Load() {
			continue
		}
		pages := t.region.blocks(block, block+1)
		if last := len(runs) - 1; last >= 0 && runs[last].End == pages.First {
			runs[last].End = pages.End
		} else {
			runs = append(runs, pages)
		}
	}
	return runs
}

// beginTracking registers whole blocks, and gives each a page table of its own.
//
// A scan must never meet a block without one. It would report all of a huge page for one
// written byte. Worse, a scan that protects part of a huge page unmaps all of it, and some
// kernels (Debian's 6.12.100) take an unmapped block for clean. UFFDIO_WRITEPROTECT
// replaces a huge mapping by a page table, which stays for as long as the block is registered.
func (r Region) beginTracking(s Span, staysProtected bool) error {
	if err := r.register(s); err != nil {
		return err
	}
	if err := r.writeProtect(s, uffdProtect); err != nil || staysProtected {
		return err
	}
	return r.writeProtect(s, uffdUnprotect)
}

func (r Region) writeProtect(s Span, mode uint64) error {
	arg := struct {
		addresses
		mode uint64
	}{r.addresses(s), mode}
	if _, err := ioctl(r.Faults, ioctlUffdWriteProtect, unsafe.Pointer(&arg)); err != nil {
		return fmt.Errorf("write-protect pages %d to %d of process %d: %w", s.First, s.End, r.Pid, err)
	}
	return nil
}

// Restore undoes what other trackers, or the filling of a staged copy, have done to a span.
// It unregisters the blocks that this tracker has not used, and puts them on huge pages if
// the region may have those. No other tracker of the region may be used afterwards.
//
// The VM's page faults wait while this runs, so give it a few blocks at a time.
func (t *Tracker) Restore(s Span) error {
	t.changing.Lock()
	defer t.changing.Unlock()
	for _, run := range t.unwatched(s.First/blockPages, min(blocksFor(s.End), len(t.watched))) {
		arg := t.region.addresses(run)
		if _, err := ioctl(t.region.Faults, ioctlUffdUnregister, unsafe.Pointer(&arg)); err != nil {
			return fmt.Errorf("stop tracking pages %d to %d of process %d: %w", run.First, run.End, t.region.Pid, err)
		}
		if t.region.HugePages {
			t.region.collapse(run)
		}
	}
	return nil
}

// collapse puts on huge pages the blocks of a span that are mostly in use. A huge page has no
// holes, so the others would take memory that the VM has not asked for. Only speed depends on
// this, and the kernel declines when it has no huge page, or while a device writes to a block.
func (r Region) collapse(s Span) {
	process, err := unix.PidfdOpen(r.Pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(process)
	for block := range s.Pieces(blockPages) {
		if r.residentPages(block) >= fewestPagesToCollapse {
			vector := r.addresses(block) // which is laid out as a struct iovec
			_, _, _ = unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&vector)), 1, unix.MADV_COLLAPSE, 0, 0)
		}
	}
}

// residentPages counts the pages of a span that are neither holes nor swapped out. It is 0 after an error.
func (r Region) residentPages(s Span) int {
	stat, _ := r.cacheStat(s)
	return int(stat.Cache)
}
