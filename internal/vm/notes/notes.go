// Package notes learns which pages of a running guest hold blocks of its disks.
//
// A [Book] notes the pages of each request that package probe sees, with a sample of their bytes, and
// leaves out a note once that sample has changed. It only reads the hypervisor, and takes a bounded share of
// the host's memory. A note may be false: package fill relies on none. See journal/notes.md.
package notes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/priority"
	"github.com/tallowmere/ferry/internal/vm/domain/ram"
	"github.com/tallowmere/ferry/internal/vm/notes/probe"
)

// A Guest is one run of a hypervisor.
type Guest struct {
	Pid       int
	Functions probe.Functions
	Memory    func() fleet.Bytes // which may grow
}

// A Book is the notes of one guest. It is safe for concurrent use.
type Book struct {
	guest   Guest
	process *ram.Process
	program *probe.Program
	table   *table
	started time.Time
}

// A Dir holds the books of a host's guests. It should be in memory, and last as long as the host is up.
type Dir string

// nameOf names a process's book. The number of a process can be used again.
func nameOf(pid int) (name string, started time.Time, _ error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return "", started, err
	}
	stat, err := process.Stat()
	if err != nil {
		return "", started, err
	}
	seconds, err := stat.StartTime()
	return fmt.Sprint(pid, "-", stat.Starttime), time.Unix(int64(seconds), 0), err
}

// Open returns a guest's book, with the notes that earlier agents have made. It fails if the hypervisor cannot be probed.
func (d Dir) Open(g Guest) (b *Book, err error) {
	name, started, err := nameOf(g.Pid)
	if err != nil {
		return nil, err
	}
	b = &Book{guest: g, started: started}
	if err := os.MkdirAll(string(d), 0o700); err != nil {
		return nil, err
	}
	if b.program, err = probe.OpenProgram(fmt.Sprintf("/proc/%d/exe", g.Pid), g.Functions); err != nil {
		return nil, err
	}
	if b.process, err = ram.Open(g.Pid); err != nil {
		return nil, errors.Join(err, b.program.Close())
	}
	if b.table, err = openTable(filepath.Join(string(d), name)); err != nil {
		b.process.Close()
		return nil, errors.Join(err, b.program.Close())
	}
	return b, nil
}

// Sweep deletes the books of guests that have ended.
func (d Dir) Sweep() {
	books, _ := os.ReadDir(string(d)) // there may be none
	for _, book := range books {
		var pid int
		_, _ = fmt.Sscanf(book.Name(), "%d-", &pid) // or else it is no process's
		if name, _, _ := nameOf(pid); name != book.Name() {
			os.Remove(filepath.Join(string(d), book.Name()))
		}
	}
}

// Close leaves the notes for the next agent.
func (b *Book) Close() error {
	b.process.Close()
	return errors.Join(b.program.Close(), b.table.file.Close())
}

// Delete is Close for a guest that Ferry will not move again.
func (b *Book) Delete() error { return errors.Join(os.Remove(b.table.file.Name()), b.Close()) }

// IsEmpty reports whether no page has ever been noted.
func (b *Book) IsEmpty() bool { return len(b.table.allChunks()) == 0 }

// IsComplete reports whether a scan of the disks would find little that the book lacks.
func (b *Book) IsComplete() bool { return b.table.allDisks()[0] != 0 }

// MarkComplete is remembered by the next agent.
func (b *Book) MarkComplete() error { return b.table.markComplete() }

// Age is how long the hypervisor has run for.
func (b *Book) Age() time.Duration { return time.Since(b.started) }

// A Layout lists the blocks of a guest's memory, in the order in which the engine numbers their pages.
type Layout []ram.Location

// each calls visit for each block, with the engine's number for its first page and the hypervisor's.
func (l Layout) each(visit func(engine int, first, pages uint64) error) error {
	engine := 0
	for _, block := range l {
		if err := visit(engine, uint64(block.Address/page), uint64(block.Size/page)); err != nil {
			return err
		}
		engine += int(block.Size / page)
	}
	return nil
}

// Add takes notes from elsewhere, as from the guest's last host. Their pages are taken to hold those blocks now.
func (b *Book) Add(layout Layout, notes []fill.Note) error {
	var bulk priority.Bulk
	bulk.Begin()
	defer bulk.End()
	s := b.newScribe()
	err := layout.each(func(engine int, first, pages uint64) error {
		for _, n := range notes {
			from, to := max(n.Page, engine), min(n.Page+min(n.Pages, 1<<40), engine+int(pages))
			if _, valid := diskAt(n.Disk).place(); from >= to || n.Page < 0 || n.Disk < 0 || !valid {
				continue
			}
			r, ok := newRun(diskAt(n.Disk), uint64(n.Offset)+uint64(from-n.Page)*page, first+uint64(from-engine), uint64(to-from))
			if ok {
				s.write(r)
			}
		}
		return nil
	})
	return errors.Join(err, s.flush())
}

// Places finds the place in a VM's list of the disk that has some block node on top. A nil
// Places is for a VM with one disk.
type Places func(node string) (place int, found bool)

// placesOfSlots has -1 for a disk that has gone.
func (b *Book) placesOfSlots(find Places) (places [slots]int) {
	for slot, d := range b.table.allDisks() {
		place, found := d.place()
		if !found && find == nil {
			place, found = 0, true
		} else if !found {
			place, found = find(b.program.NodeName(b.process, uint64(d)))
		}
		if places[slot] = -1; found && slot > 0 {
			places[slot] = place
		}
	}
	return places
}

// Notes returns those notes that still seem true, in the order of their pages.
func (b *Book) Notes(ctx context.Context, layout Layout, find Places) (notes []fill.Note, _ error) {
	places := b.placesOfSlots(find)
	var parts []*[]fill.Note
	var checking errgroup.Group
	checking.SetLimit(checkers)
	_ = layout.each(func(engine int, first, pages uint64) error { // which fails only if this does
		for done := uint64(0); done < pages; done += pagesPerChecker {
			part := new([]fill.Note)
			parts = append(parts, part)
			checking.Go(func() (err error) {
				*part, err = b.newChecker(places).checkRange(ctx, engine+int(done), first+done, min(pages-done, pagesPerChecker))
				return err
			})
		}
		return nil
	})
	if err := checking.Wait(); err != nil {
		return nil, err
	}
	for _, part := range parts {
		for _, n := range *part {
			notes = extend(notes, n)
		}
	}
	return notes, nil
}

// checkRange checks a range of pages, whose first has one number in the engine and another in the hypervisor.
func (c *checker) checkRange(ctx context.Context, engine int, first, pages uint64) (notes []fill.Note, err error) {
	var bulk priority.Bulk
	bulk.Begin()
	defer bulk.End()
	for number := first / chunkPages; number*chunkPages < first+pages && err == nil && ctx.Err() == nil; number++ {
		inRange := func(i uint64) bool { return number*chunkPages+i-first < pages }
		err = c.check(number, inRange, func(at uint64, n note) {
			notes = extend(notes, fill.Note{Page: engine + int(at-first), Pages: 1, Disk: c.places[n.slot()], Offset: int64(n.sector() * sectorSize)})
		})
	}
	return notes, errors.Join(err, ctx.Err())
}

// extend appends a note, or lengthens the last one.
func extend(notes []fill.Note, n fill.Note) []fill.Note {
	if len(notes) > 0 {
		if last := &notes[len(notes)-1]; last.Page+last.Pages == n.Page && last.Disk == n.Disk && last.Offset+int64(last.Pages)*page == n.Offset {
			last.Pages += n.Pages
			return notes
		}
	}
	return append(notes, n)
}

// OnDisk estimates how much memory Notes would cover, from a few thousand pages.
func (b *Book) OnDisk(find Places) (fleet.Bytes, error) {
	c, chunks := b.newChecker(b.placesOfSlots(find)), b.table.allChunks()
	chunkStride := (len(chunks) + sampledChunks - 1) / sampledChunks
	pageStride := uint64(max(min(len(chunks), sampledChunks)*chunkPages/(sampledChunks*pagesPerSampledChunk), 1))
	found := 0
	for group := range slices.Chunk(chunks, max(chunkStride, 1)) {
		number := group[0]
		sampled := func(i uint64) bool { return (i+number)%pageStride == 0 }
		if err := c.check(number, sampled, func(uint64, note) { found += len(group) }); err != nil {
			return 0, err
		}
	}
	return fleet.Bytes(found) * fleet.Bytes(pageStride) * page, nil
}
