package notes

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/notes/probe"
	"github.com/tallowmere/ferry/internal/vm/standin/blockio"
)

// A machine is a guest whose hypervisor is the test's own process.
type machine struct {
	t      testing.TB
	dir    Dir
	memory []byte
	image  []byte
	disk   *blockio.Disk
}

func newMachine(t testing.TB, size fleet.Bytes) *machine {
	m := &machine{t: t, dir: Dir(t.TempDir()), image: make([]byte, 8<<20)}
	m.memory = must.Get(unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE))
	must.Get(rand.NewChaCha8([32]byte{}).Read(m.image))
	path := filepath.Join(t.TempDir(), "disk")
	must.Do(t, os.WriteFile(path, m.image, 0o600))
	m.disk = must.Get(blockio.New(must.Get(os.Open(path)), len(m.image)))
	t.Cleanup(func() {
		m.disk.Close()
		must.Do(t, unix.Munmap(m.memory))
	})
	return m
}

func (m *machine) open() *Book {
	book := must.Get(m.dir.Open(Guest{os.Getpid(), blockio.Functions, func() fleet.Bytes { return fleet.Bytes(len(m.memory)) }}))
	m.t.Cleanup(func() { book.Close() })
	return book
}

func (m *machine) pages(first, n int) []byte { return m.memory[first*page:][:n*page] }

func (m *machine) layout() Layout {
	return Layout{{Address: uintptr(unsafe.Pointer(&m.memory[0])), Size: fleet.Bytes(len(m.memory))}}
}

// read copies first, so that no sample can come before the data, however slow the machine is.
func (m *machine) read(offset int, into ...[]byte) {
	data := m.image[offset:]
	for _, piece := range into {
		data = data[copy(piece, data):]
	}
	m.disk.Read(int64(offset), into)
}

func (m *machine) watch(book *Book) (stop func()) {
	ctx, cancel := context.WithCancel(m.t.Context())
	var watching sync.WaitGroup
	watching.Go(func() {
		if err := book.Watch(ctx, func() {}); err != nil {
			m.t.Error(err)
		}
	})
	stop = func() {
		cancel()
		watching.Wait()
	}
	m.t.Cleanup(stop)
	return stop
}

func (m *machine) notes(book *Book) []fill.Note {
	return must.Get(book.Notes(m.t.Context(), m.layout(), nil))
}

// repeatUntil makes requests again and again, since those before the probe is attached are not seen.
func (m *machine) repeatUntil(book *Book, want []fill.Note, requests func()) {
	m.t.Helper()
	ctx, cancel := context.WithTimeout(m.t.Context(), 2*time.Minute)
	defer cancel()
	must.Do(m.t, wait.Until(ctx, func() error {
		if requests(); !slices.Equal(m.notes(book), want) {
			return fmt.Errorf("the notes are %v, want %v", m.notes(book), want)
		}
		return nil
	}))
}

func TestRequestsBecomeNotesThatOutlastTheAgent(t *testing.T) {
	m := newMachine(t, 64*fleet.MiB)
	book := m.open()
	stop := m.watch(book)
	var singly [][]byte
	for i := range 1000 {
		singly = append(singly, m.pages(4000+i, 1))
	}
	want := []fill.Note{
		{Page: 3, Pages: 2, Offset: 4 * page}, {Page: 10, Pages: 4}, {Page: 21, Pages: 1, Offset: 63*512 + 3072},
		{Page: 30, Pages: 1, Offset: 9 * page}, {Page: 4000, Pages: 1000, Offset: 1 << 20},
	}
	m.repeatUntil(book, want, func() {
		m.read(0, m.pages(10, 4), m.pages(3, 2))
		m.read(63*512, m.memory[20*page+1024:][:2*page])               // which covers one whole page
		m.read(9*page, m.memory[30*page:][:512], m.pages(30, 1)[512:]) // in two vectors
		m.read(100, m.pages(40, 2))                                    // from no sector's start
		m.read(1<<20, singly[:900]...)
		m.read(1<<20+900*page, singly[900:950]...)
		m.read(1<<20+950*page, singly[950:]...)
	})
	stop()
	must.Do(t, book.Close())

	clear(m.pages(11, 1))
	copy(m.pages(4500, 1), bytes.Repeat([]byte("reused"), page))
	m.pages(3, 1)[8]++ // as a database changes a header
	m.dir.Sweep()
	want = []fill.Note{
		want[0], {Page: 10, Pages: 1}, {Page: 12, Pages: 2, Offset: 2 * page}, want[2], want[3],
		{Page: 4000, Pages: 500, Offset: 1 << 20}, {Page: 4501, Pages: 499, Offset: 1<<20 + 501*page},
	}
	if got := m.notes(m.open()); !slices.Equal(got, want) {
		t.Errorf("the next agent has the notes %v, want %v", got, want)
	}
}

func TestNotingGoesOnAfterTheHolderHasDied(t *testing.T) {
	m := newMachine(t, 64*fleet.MiB)
	book := m.open()
	m.watch(book)
	want := []fill.Note{{Page: 1, Pages: 1}, {Page: 5, Pages: 1}}
	m.repeatUntil(book, want[:1], func() { m.read(0, m.pages(1, 1)) })
	killed := 0
	for _, p := range must.Get(procfs.AllProcs()) {
		stat, _ := p.Stat()
		if words, _ := p.CmdLine(); stat.PPID == os.Getpid() && slices.Equal(words, []string{probe.HolderName}) && unix.Kill(p.PID, unix.SIGKILL) == nil {
			killed++
		}
	}
	if killed == 0 {
		t.Fatal("found no holder")
	}
	time.Sleep(2 * settleTime)
	m.repeatUntil(book, want, func() { m.read(0, m.pages(5, 1)) })
}

func TestNotesFollowTheEnginesOrderOfBlocks(t *testing.T) {
	m := newMachine(t, 8*fleet.MiB)
	copy(m.memory, m.image)
	book, whole := m.open(), m.layout()[0]
	first, second := whole, whole
	first.Size, second.Size, second.Address = 1000*page, 1048*page, whole.Address+1000*page
	must.Do(t, book.Add(Layout{second, first}, []fill.Note{
		{Page: 1040, Pages: 20, Disk: 2, Offset: 512},
		{Page: 2047, Pages: 1 << 62}, {Page: -5, Pages: 10}, {Page: 5, Pages: -1}, {Page: 1 << 62, Pages: 1 << 62},
		{Page: 6, Pages: 1, Disk: -1}, {Page: 7, Pages: 1, Disk: 1 << 40}, {Page: 8, Pages: 1, Offset: -512}, {Page: 9, Pages: 1, Offset: 7},
	}))
	want := []fill.Note{{Page: 0, Pages: 12, Disk: 2, Offset: 512 + 8*page}, {Page: 999, Pages: 1}, {Page: 2040, Pages: 8, Disk: 2, Offset: 512}}
	if got := m.notes(book); !slices.Equal(got, want) {
		t.Errorf("the notes are %v, want %v", got, want)
	}
}

func TestTheShareOnDiskIsEstimated(t *testing.T) {
	m := newMachine(t, 256*fleet.MiB)
	book, r := m.open(), rand.New(rand.NewPCG(1, 2))
	for first := 0; first < len(m.memory)/page; first += 16 {
		if r.IntN(10) < 6 {
			copy(m.pages(first, 16), m.image)
			must.Do(t, book.Add(m.layout(), []fill.Note{{Page: first, Pages: 16}}))
			copy(m.pages(first, 4), m.image[page:])
		}
	}
	if share := float64(must.Get(book.OnDisk(nil))) / float64(len(m.memory)); share < 0.41 || share > 0.49 {
		t.Errorf("%.2f of the memory seems to be on disk, want 0.45", share)
	}
}

func TestNotesTakeAtMostHalfAPercentOfTheMemory(t *testing.T) {
	for memory := 256 * fleet.MiB; memory <= 4*fleet.TiB; memory += memory / 3 {
		if Overhead(memory) > memory/200 {
			t.Errorf("the notes of %v can take %v", memory, Overhead(memory))
		}
	}
	// A guest could aim its requests at any mapping of its hypervisor.
	m := newMachine(t, 4*fleet.GiB)
	book := m.open()
	book.guest.Memory = func() fleet.Bytes { return 256 * fleet.MiB }
	for first := 0; first < len(m.memory)/page; first += chunkPages {
		must.Do(t, book.Add(m.layout(), []fill.Note{{Page: first, Pages: 1}}))
	}
	if size := must.Get(book.table.file.Stat()).Size(); fleet.Bytes(size) > Overhead(256*fleet.MiB) {
		t.Errorf("the table has grown to %d bytes", size)
	}
}

func TestTheBooksOfEndedGuestsAreSwept(t *testing.T) {
	m := newMachine(t, fleet.MiB)
	m.open()
	must.Do(t, os.WriteFile(filepath.Join(string(m.dir), fmt.Sprint(os.Getpid(), "-1")), nil, 0o600))
	m.dir.Sweep()
	own, _, _ := nameOf(os.Getpid())
	if left := must.Get(os.ReadDir(string(m.dir))); len(left) != 1 || left[0].Name() != own {
		t.Errorf("%v is left", left)
	}
}

// BenchmarkRequest times a read of a cached file, with and without the probe, and the agent's share.
func BenchmarkRequest(b *testing.B) {
	for _, vectors := range []int{1, 16, 64, 256} {
		for _, probed := range []bool{false, true} {
			b.Run(fmt.Sprintf("vectors=%d/probed=%v", vectors, probed), func(b *testing.B) {
				m := newMachine(b, 16*fleet.GiB)
				if probed {
					book := m.open()
					m.watch(book)
					m.repeatUntil(book, []fill.Note{{Pages: 1}}, func() { m.read(0, m.pages(0, 1)) })
				}
				var into [][]byte
				for i := range vectors {
					into = append(into, m.pages(2*i, 1)[:1]) // so that the read itself is short
				}
				for b.Loop() {
					m.disk.Read(0, into)
				}
			})
		}
	}
}

// BenchmarkBook times the noting and the checking of each page of a large guest.
func BenchmarkBook(b *testing.B) {
	m := newMachine(b, 2*fleet.GiB)
	for piece := range slices.Chunk(m.memory, len(m.image)) {
		copy(piece, m.image)
	}
	book, pages := m.open(), len(m.memory)/page
	perPage := func(name string, do func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*pages), "ns/page")
		})
	}
	var scattered []fill.Note
	for _, p := range rand.Perm(pages) {
		scattered = append(scattered, fill.Note{Page: p, Pages: 1, Offset: int64(p) * page})
	}
	perPage("scattered", func() { must.Do(b, book.Add(m.layout(), scattered)) })
	perPage("adjacent", func() { must.Do(b, book.Add(m.layout(), []fill.Note{{Pages: pages}})) })
	perPage("check", func() { m.notes(book) })
	perPage("estimate", func() { must.Get(book.OnDisk(nil)) })
}
