package fill

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestAPlanReadsEveryNoteOnceAndShortReadsLast(t *testing.T) {
	var notes []Note
	for first := 0; first < 100_000; first += 200 {
		notes = append(notes, Note{Page: first, Pages: 1 + rand.IntN(1+rand.IntN(199)), Disk: rand.IntN(2), Offset: 512 * rand.Int64N(1<<20)})
	}
	var planned []Note
	for disk, reads := range plan(notes) {
		for i, r := range reads {
			if !r.isSound() || r[0].Disk != disk || i > 0 && CountPages(r) > CountPages(reads[i-1]) && CountPages(reads[i-1]) < leastCharge/page {
				t.Fatalf("read %d of disk %d is %v", i, disk, r)
			}
			planned = append(planned, must.Get(decodeNotes(encodeNotes(r), 100_000))...)
		}
	}
	slices.SortFunc(planned, func(a, b Note) int { return a.Page - b.Page })
	if !slices.Equal(pagesOf(planned), pagesOf(notes)) {
		t.Error("the reads are not the notes")
	}
}

func pagesOf(notes []Note) (pages []Note) {
	for _, n := range notes {
		for index := n.Page; index < n.Page+n.Pages; index++ {
			pages = append(pages, n.Part(index, index+1))
		}
	}
	return pages
}

func TestTheDepthBacksOffWhileReadsAreSlow(t *testing.T) {
	d, now := depth{reads: firstDepth}, time.Now()
	answer := func(reads int, latency time.Duration) {
		for range reads {
			now = now.Add(time.Millisecond)
			d.note(latency, true, now)
		}
	}
	if answer(1000, time.Millisecond); d.reads != deepestQueue {
		t.Errorf("a quick storage has %v reads at once", d.reads)
	}
	if answer(200, 10*time.Millisecond); d.allows(1) || d.rest(time.Second) != 7*time.Second {
		t.Errorf("a storage that has slowed has %v reads at once", d.reads)
	}
	if answer(1000, time.Millisecond); d.reads != deepestQueue {
		t.Errorf("a storage that has recovered has %v reads at once", d.reads)
	}
}

type pipe struct{ net.Conn }

func (pipe) Flush() error { return nil }

// A blankDisk counts what is read of it.
type blankDisk struct {
	local bool
	read  atomic.Int64
}

func (d *blankDisk) Close() error  { return nil }
func (d *blankDisk) IsLocal() bool { return d.local }
func (d *blankDisk) Size() int64   { return maxOffset }
func (d *blankDisk) ReadAt(into []byte, _ int64) (int, error) {
	d.read.Add(int64(len(into)))
	return len(into), nil
}

const testPages = 1 << 16

// serve returns the source's end of a connection, and what Serve returns.
func serve(t *testing.T, disks ...*blankDisk) (Conn, <-chan error) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close() })
	ended := make(chan error, 1)
	to := Destination{
		Pages: testPages, Warn: func(int, error) {}, Inherit: func([]Note) {},
		Open: func(_ context.Context, place int) (Disk, error) {
			if place >= len(disks) {
				return nil, errors.New("no such disk")
			}
			return disks[place], nil
		},
		Store: func(_ int, data []byte, hashes []uint64) ([]uint64, error) {
			return append(hashes, make([]uint64, len(data)/page)...), nil
		},
	}
	go func() { ended <- to.Serve(pipe{far}) }()
	return pipe{near}, ended
}

func TestOnlySharedStorageIsHeldToTheRate(t *testing.T) {
	const rate, each = 2 * fleet.MBps, testPages / 2
	sharedDisk, localDisk := new(blankDisk), &blankDisk{local: true}
	conn, _ := serve(t, sharedDisk, localDisk)
	source := &Source{MayBeLocal: true, Dial: func(context.Context) (Conn, error) { return conn, nil }}
	f := source.Plan(t.Context(), []Note{{Pages: each}, {Page: each, Pages: each, Disk: 1}}, func(notes []Note, _ []uint64) (int, error) { return CountPages(notes), nil })
	defer f.Close()
	for f.Start(); source.Saved() < each*page; {
		time.Sleep(time.Millisecond)
	}
	if read := sharedDisk.read.Load(); read > 0 {
		t.Errorf("%d bytes of shared storage were read without a rate", read)
	}
	began := time.Now()
	for source.Limit(rate); sharedDisk.read.Load() < 3*longestRead; {
		time.Sleep(time.Millisecond)
	}
	must.Do(t, f.Stop())
	if read := fleet.Bytes(sharedDisk.read.Load()); read > rate.In(time.Since(began))+2*longestRead {
		t.Errorf("%v was read in %v", read, time.Since(began))
	}
	if source.Latency() != 0 || source.Left() != 0 {
		t.Errorf("a fill that has stopped has a latency of %v, and %v left", source.Latency(), source.Left())
	}
}

func TestADestinationHangsUpOnAnUnsoundOrder(t *testing.T) {
	readOf := func(notes ...Note) message { return message{reading, 1, encodeNotes(notes)} }
	for name, order := range map[string]message{
		"a page past the memory":   readOf(Note{Page: testPages - 1, Pages: 2}),
		"a page before the memory": readOf(Note{Page: -1, Pages: 1}),
		"no pages":                 readOf(),
		"a negative offset":        readOf(Note{Pages: 1, Offset: -page}),
		"too long a read":          readOf(Note{Pages: 1}, Note{Page: 1, Pages: 1, Offset: longestRead}),
		"blocks out of order":      readOf(Note{Pages: 1, Offset: page}, Note{Page: 1, Pages: 1}),
		"two disks":                readOf(Note{Pages: 1}, Note{Page: 1, Pages: 1, Disk: 1}),
		"a disk that is not open":  readOf(Note{Pages: 1, Disk: 1}),
		"a disk opened twice":      {kind: opening},
		"too many disks":           {kind: opening, number: maxDisks},
		"too long a message":       {reading, 1, make([]byte, longestBody+1)},
	} {
		disk := new(blankDisk)
		conn, ended := serve(t, disk, disk)
		must.Get(conn.Write(message{kind: opening}.append(nil)))
		must.Get(io.ReadFull(conn, make([]byte, 4)))
		_, _ = conn.Write(order.append(nil)) // the destination may hang up halfway
		if err := <-ended; err == nil || disk.read.Load() > 0 {
			t.Errorf("after %s, the destination has read %d bytes, and ends with %v", name, disk.read.Load(), err)
		}
	}
}

// A path can die just as the destination hangs up, and a connection that it has closed cannot be dialled again.
func TestASourceDoesNotWaitForEverToBeHungUpOn(t *testing.T) {
	source := &Source{Dial: func(ctx context.Context) (Conn, error) {
		near, far := net.Pipe()
		context.AfterFunc(ctx, func() { near.Close() })
		go io.Copy(io.Discard, far)
		return pipe{near}, nil
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	f := source.Plan(ctx, nil, nil)
	defer f.Close()
	must.Do(t, f.Stop())
	if f.Bequeath([]Note{{Pages: 1}}, func(int) error { return nil }); ctx.Err() != nil {
		t.Error("the notes were bequeathed until the move ended")
	}
}
