package notes

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/must"
)

// A sparseDisk has a few runs of data among zeros.
type sparseDisk struct {
	size int64
	data map[int64][]byte
}

func (d sparseDisk) ReadAt(into []byte, offset int64) (n int, err error) {
	if left := max(d.size-offset, 0); left < int64(len(into)) {
		into, err = into[:left], io.EOF
	}
	clear(into)
	for at, data := range d.data {
		if from, to := max(at, offset), min(at+int64(len(data)), offset+int64(len(into))); from < to {
			copy(into[from-offset:], data[from-at:to-at])
		}
	}
	return len(into), err
}

func TestAScanFindsWhatWasCachedAndReadsLittleElse(t *testing.T) {
	m := newMachine(t, 64*fleet.MiB)
	must.Do(t, unix.Madvise(m.memory, unix.MADV_NOHUGEPAGE))
	tail := make([]byte, 3*page)
	must.Get(rand.NewChaCha8([32]byte{1}).Read(tail))
	const file, end = 700<<20 + 5*page, 1 << 30
	disk := sparseDisk{end + 3*page, map[int64][]byte{file: m.image, end: tail}}
	copy(m.pages(100, 2048), m.image)
	copy(m.pages(5000, 3), tail)
	copy(m.pages(6000, 1), tail) // a second copy
	clear(m.pages(7000, 10))

	book := m.open()
	scan := must.Get(book.NewScan(m.layout(), func() error { return nil }))
	copy(m.pages(200, 1), bytes.Repeat([]byte("reused"), page))
	must.Do(t, scan.Disk(t.Context(), 3, disk, disk.size))
	want := []fill.Note{
		{Page: 100, Pages: 100, Disk: 3, Offset: file}, {Page: 201, Pages: 1947, Disk: 3, Offset: file + 101*page},
		{Page: 5000, Pages: 3, Disk: 3, Offset: end}, {Page: 6000, Pages: 1, Disk: 3, Offset: end},
	}
	if got := m.notes(book); !slices.Equal(got, want) {
		t.Errorf("the notes are %v, want %v", got, want)
	}
	if scan.Read > 48*fleet.MiB {
		t.Errorf("the scan has read %v", scan.Read)
	}
	touched := 0
	for first := 0; first < len(m.memory)/page; first += 256 {
		must.Do(t, book.process.ReadResident(m.layout()[0].Address+uintptr(first*page), make([]byte, 256*page), func(uintptr, []byte) { touched++ }))
	}
	if touched != 2048+3+1+10 {
		t.Errorf("%d pages are mapped, so the scan has filled holes", touched)
	}

	if must.Do(t, book.MarkComplete()); !m.open().IsComplete() || !slices.Equal(m.notes(m.open()), want) {
		t.Error("the next agent does not find the book complete, and as it was")
	}
}

// A repeatingDisk holds the same page from end to end.
type repeatingDisk []byte

func (d repeatingDisk) ReadAt(into []byte, _ int64) (int, error) {
	for piece := range slices.Chunk(into, page) {
		copy(piece, d)
	}
	return len(into), nil
}

func TestNoDiskMakesAScanReadMuchMoreThanTheMemory(t *testing.T) {
	m := newMachine(t, 8*fleet.MiB)
	copy(m.memory, m.image)
	for _, disk := range []io.ReaderAt{repeatingDisk(m.image[:page]), sparseDisk{size: 1 << 40}, sparseDisk{}} {
		scan := must.Get(m.open().NewScan(m.layout(), func() error { return nil }))
		if must.Do(t, scan.Disk(t.Context(), 0, disk, 1<<40)); scan.Read > (1+mostScanned)*8*fleet.MiB {
			t.Errorf("the scan of a %T has read %v", disk, scan.Read)
		}
	}
}

// A countedDisk counts how often it is open.
type countedDisk struct {
	fill.Disk
	open  *atomic.Int32
	stall chan struct{}
	lives context.Context
}

func (d countedDisk) Close() error { d.open.Add(-1); return nil }

func (d countedDisk) ReadAt(into []byte, offset int64) (int, error) {
	if offset > 0 {
		<-d.stall
	}
	return len(into), d.lives.Err()
}

func TestAScanKeepsItsRateAndLetsGoOfTheDisk(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	disk := countedDisk{open: new(atomic.Int32), stall: make(chan struct{})}
	defer close(disk.stall)
	waits := 0
	g := GentleDisk{
		Context: ctx, Rate: fleet.Rate(10 * burstSize),
		Open: func(ctx context.Context) (fill.Disk, error) {
			disk.open.Add(1)
			disk.lives = ctx
			return disk, nil
		},
		MustWait: func() bool { return waits > 0 },
	}
	began, buffer := time.Now(), make([]byte, burstSize/4)
	for range 13 {
		must.Get(g.ReadAt(buffer, 0))
	}
	if took := time.Since(began); took < 300*time.Millisecond || disk.open.Load() != 1 {
		t.Errorf("three bursts took %v, and the disk is open %d times", took, disk.open.Load())
	}

	waits = 3
	g.MustWait = func() bool {
		if waits--; waits == 1 && disk.open.Load() != 0 {
			t.Error("the disk stays open while the scan waits")
		}
		return waits > 0
	}
	must.Get(g.ReadAt(buffer, 0))

	time.AfterFunc(10*time.Millisecond, cancel)
	if _, err := g.ReadAt(buffer, page); !errors.Is(err, context.Canceled) {
		t.Errorf("a read that stalls ends with %v", err)
	}
	if g.Close(); disk.open.Load() != 0 {
		t.Error("the disk stays open")
	}
}
