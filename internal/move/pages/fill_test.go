package pages

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/fill"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A testDisk holds three quarters of a memory's pages, in scattered runs.
type testDisk struct {
	blocks []byte
	notes  []fill.Note

	// fault may spoil, fail or hold up a read. It is told how many have begun.
	fault func(reads int64, read []byte) error

	reads, running atomic.Int64
	inherited      atomic.Pointer[[]fill.Note]
}

func diskOf(from Source) *testDisk {
	d := &testDisk{blocks: make([]byte, 512), fault: func(int64, []byte) error { return nil }} // so that no block is aligned
	for first := 0; first < from.Pages(); {
		n := fill.Note{Page: first, Pages: min(1+rand.IntN(100), from.Pages()-first)}
		if first += n.Pages; rand.IntN(4) > 0 {
			d.notes = append(d.notes, n)
		}
	}
	for _, i := range rand.Perm(len(d.notes)) {
		d.notes[i].Offset = int64(len(d.blocks))
		_ = readPages(from, spanOf(d.notes[i]), func(_ int, data []byte) { d.blocks = append(d.blocks, data...) })
	}
	return d
}

func (d *testDisk) ReadAt(into []byte, offset int64) (int, error) {
	d.running.Add(1)
	defer d.running.Add(-1)
	clear(into[copy(into, d.blocks[min(offset, int64(len(d.blocks))):]):])
	return len(into), d.fault(d.reads.Add(1), into)
}

func (d *testDisk) Close() error  { return nil }
func (d *testDisk) IsLocal() bool { return false }
func (d *testDisk) Size() int64   { return int64(len(d.blocks)) }

type unbuffered struct{ net.Conn }

func (unbuffered) Flush() error { return nil }

// source has a receiver read the disk, as its disk 0.
func (d *testDisk) source(receiver *Receiver, rate fleet.Rate) *fill.Source {
	source := &fill.Source{Dial: func(ctx context.Context) (fill.Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(ctx, func() { near.Close() })
		go receiver.ServeFill(unbuffered{far}, fill.Destination{
			Open: func(_ context.Context, place int) (fill.Disk, error) {
				if place != 0 {
					return nil, errors.New("no such disk")
				}
				return d, nil
			},
			Warn:    func(int, error) {},
			Inherit: func(notes []fill.Note) { d.inherited.Store(&notes) },
		})
		return unbuffered{near}, nil
	}}
	source.Limit(rate)
	return source
}

func await(t *testing.T, what string, met func() bool) {
	t.Helper()
	for began := time.Now(); !met(); wait.For(t.Context(), time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			t.Fatal("no end to the wait until", what)
		}
	}
}

func spoil(read []byte) {
	for at := rand.IntN(page); at < len(read); at += 3 * page {
		read[at]++
	}
}

// mishaps are what can go wrong with a fill. A storage that stalls answers, with rubbish, once late is closed.
var mishaps = map[string]func(d *testDisk, late <-chan struct{}){
	"nothing": func(*testDisk, <-chan struct{}) {},
	"false notes": func(d *testDisk, _ <-chan struct{}) {
		for i := 0; i+2 < len(d.notes); i += 3 {
			d.notes[i].Offset, d.notes[i+1].Disk = rand.Int64N(2*d.Size())&^511, rand.IntN(2)
		}
		d.notes = append(d.notes, d.notes[0], fill.Note{Page: 1 << 40, Pages: 1})
	},
	"a disk that changes": func(d *testDisk, _ <-chan struct{}) {
		d.fault = func(reads int64, read []byte) error {
			if reads > 5 {
				spoil(read)
			}
			return nil
		}
	},
	"reads that fail": func(d *testDisk, _ <-chan struct{}) {
		d.fault = func(reads int64, read []byte) error {
			if reads%4 != 0 {
				return nil
			}
			spoil(read)
			return errors.New("the storage has failed")
		}
	},
	"a storage that stalls": func(d *testDisk, late <-chan struct{}) {
		d.fault = func(reads int64, read []byte) error {
			if reads > 5 {
				<-late
				spoil(read)
			}
			return nil
		}
	},
}

// eachMishap runs a move with each mishap, once with the wire racing the storage, and once after the storage has done all that it can.
func eachMishap(t *testing.T, move func(t *testing.T, harm func(*testDisk), headStart func(*fill.Source), answerLate func())) {
	for name, mishap := range mishaps {
		for _, racing := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", in a race"}[racing], func(t *testing.T) {
				var disk *testDisk
				var source *fill.Source
				late := make(chan struct{})
				answer := sync.OnceFunc(func() { close(late) })
				defer answer()
				move(t, func(d *testDisk) {
					disk = d
					mishap(d, late)
				}, func(s *fill.Source) {
					if source = s; !racing {
						await(t, "the storage has read what it can", func() bool {
							return s.Left() == 0 || name == "a storage that stalls" && disk.reads.Load() > 5 && s.Saved() > 0
						})
					}
				}, func() {
					answer()
					await(t, "the late reads have ended", func() bool { return disk.running.Load() == 0 })
					time.Sleep(20 * time.Millisecond) // in which they would be stored
				})
				noted := fleet.Bytes(len(disk.blocks))
				if saved := source.Saved(); !racing && (saved == 0 || name == "nothing" && saved < noted/2) {
					t.Errorf("of %v on the disk, %v was saved", noted, saved)
				}
			})
		}
	}
}

func TestAFillOfARunningVMLeavesEveryByteTheSame(t *testing.T) {
	spec := standin(32*fleet.MiB, fleet.Workload{Fill: fleet.Fill{Zero: 0.1, Text: 0.5}, Dirty: fleet.Dirty{Rate: 50 * fleet.MBps, WorkingSet: 0.2, BytesPerPage: 64}})
	eachMishap(t, func(t *testing.T, harm func(*testDisk), headStart func(*fill.Source), answerLate func()) {
		p := join(t, spec)
		defer p.sender.Close()
		p.sender.KeepHuge()
		disk := diskOf(p.from.Memory())
		harm(disk)
		source := disk.source(p.receiver, 2*fleet.Gbit)
		var stripes atomic.Int32
		rest := must.Get(p.sender.ColdWhile(t.Context(), func() {}, func() bool { return stripes.Add(1) <= 2 }))
		must.Do(t, p.sender.Hold(t.Context(), source, disk.notes, rest...))
		p.sender.StartFill()
		headStart(source)
		must.Do(t, p.sender.Cold(t.Context(), func() {}))
		must.Do(t, p.sender.EndFill(t.Context()))
		must.Do(t, p.sender.CheckTracking(t.Context()))
		must.Do(t, p.sender.Hot(t.Context()))
		must.Do(t, p.from.Pause(time.Hour))
		must.Do(t, p.sender.Last(t.Context()))
		must.Do(t, p.sender.WaitAcked(0))
		answerLate() // before the seal, which would refuse them anyway
		if landed := must.Get(p.receiver.Seal(p.sender.Passes())); landed != p.sender.Digest() {
			t.Error("the digests differ")
		}
		if n := differentPages(t, p.from.Memory(), p.to.Memory()); n > 0 {
			t.Errorf("%d pages differ", n)
		}
	})
}

func TestAFillWithoutADirtyLogLeavesEveryByteTheSame(t *testing.T) {
	eachMishap(t, func(t *testing.T, harm func(*testDisk), headStart func(*fill.Source), answerLate func()) {
		p := newBlockPair(t)
		defer p.sender.Close()
		whole := must.Get(NewBlocks(p.source.list[0]))
		disk := diskOf(whole)
		harm(disk)
		source := disk.source(p.receiver, 2*fleet.Gbit)
		must.Do(t, p.sender.Hold(t.Context(), source, disk.notes, p.whole...))
		p.sender.StartFill()
		headStart(source)
		p.sync(p.whole...)
		must.Do(t, p.sender.EndFill(t.Context()))
		answerLate()
		p.wantIdentical()
	})
}

// Splitting a huge page erases the news of its writes.
func TestAWriteToAFilledPageOfAHugeBlockIsSent(t *testing.T) {
	p := join(t, standin(256*fleet.MiB, fleet.Workload{})) // which is large enough for huge pages
	defer p.sender.Close()
	p.sender.KeepHuge()
	disk := diskOf(p.from.Memory())
	source := disk.source(p.receiver, 10*fleet.Gbit)
	whole := must.Get(p.sender.ColdWhile(t.Context(), func() {}, func() bool { return false }))
	must.Do(t, p.sender.Hold(t.Context(), source, disk.notes, whole...))
	p.sender.StartFill()
	await(t, "every note is filled", func() bool { return int(source.Saved()/page) == fill.CountPages(disk.notes) })
	for _, n := range disk.notes {
		writeAsGuest(t, p.from.Memory(), n.Page, pageOf(7))
	}
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	must.Do(t, p.sender.EndFill(t.Context()))
	must.Do(t, p.from.Pause(time.Hour))
	must.Do(t, p.sender.Last(t.Context()))
	must.Get(p.receiver.Seal(p.sender.Passes()))
	if n := differentPages(t, p.from.Memory(), p.to.Memory()); n > 0 {
		t.Errorf("%d pages differ", n)
	}
}

func TestACatchUpReadsOnlyWhatHasChanged(t *testing.T) {
	p := join(t, standin(16*fleet.MiB, fleet.Workload{}))
	defer p.sender.Close()
	must.Do(t, p.sender.Cold(t.Context(), func() {}))
	changed := memory.Span{First: 1000, End: 2000}
	for index := changed.First; index < changed.End; index++ {
		writeAsGuest(t, p.from.Memory(), index, pageOf(byte(index)|1))
	}
	disk := diskOf(p.from.Memory())
	source := disk.source(p.receiver, 10*fleet.Gbit)
	must.Do(t, p.sender.Hold(t.Context(), source, disk.notes, must.Get(p.sender.Stale())...))
	p.sender.StartFill()
	await(t, "the storage has read all", func() bool { return source.Left() == 0 })
	must.Do(t, p.sender.CatchUp(t.Context()))
	must.Do(t, p.sender.EndFill(t.Context()))
	if report := source.Report(); report.Saved < 100*page || report.Read > 2*fleet.Bytes(changed.Len())*page {
		t.Errorf("after %d pages had changed: %+v", changed.Len(), report)
	}
	must.Do(t, p.from.Pause(time.Hour))
	must.Do(t, p.sender.Last(t.Context()))
	must.Get(p.receiver.Seal(p.sender.Passes()))
	if n := differentPages(t, p.from.Memory(), p.to.Memory()); n > 0 {
		t.Errorf("%d pages differ", n)
	}
}

func TestWithoutARateNothingIsReadAndTheNotesStillFollow(t *testing.T) {
	p := newBlockPair(t)
	defer p.sender.Close()
	disk := diskOf(must.Get(NewBlocks(p.source.list[0])))
	must.Do(t, p.sender.Hold(t.Context(), disk.source(p.receiver, 0), disk.notes, p.whole...))
	p.sender.StartFill()
	p.sync(p.whole...)
	if n := disk.notes[len(disk.notes)-1]; !bytes.Equal(p.to[0].bytes[n.Page*page:][:page], zeros[:]) {
		t.Error("a noted page was sent before the others")
	}
	must.Do(t, p.sender.EndFill(t.Context()))
	p.wantIdentical()
	if inherited := disk.inherited.Load(); disk.reads.Load() > 0 || inherited == nil || !slices.Equal(*inherited, disk.notes) {
		t.Errorf("%d reads, and the destination has the notes %v", disk.reads.Load(), inherited)
	}
}
