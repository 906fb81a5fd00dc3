package relay

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

const (
	deviceState = "\x04some device\x00\x06\x00\x00\x00\x02no\x7e"
	description = `{"page_size": 4096}`
)

var streamsEnd = append(order.AppendUint32([]byte(deviceState+descriptionKind), uint32(len(description))), description...)

// A modelQEMU migrates as QEMU does: it pauses once what is left is less than its threshold.
type modelQEMU struct {
	Preamble
	stream     *net.UnixConn
	needsLeave bool
	hasLeave   atomic.Bool
	paused     atomic.Bool
	random     *rand.Rand

	mu    sync.Mutex
	pages [][]byte // by their places in a pass; nil for zeros
}

func newModelQEMU(seed uint64, needsLeave bool) *modelQEMU {
	q := &modelQEMU{needsLeave: needsLeave, random: rand.New(rand.NewPCG(seed, 0))}
	q.Preamble = Preamble{"pc", 2, []Block{{"node1", 96 * fleet.MiB}, {"node0", 96 * fleet.MiB}, {"rom", 2 * page}}}
	q.pages = make([][]byte, 2*q.Blocks[0].Pages()+2)
	for range q.random.IntN(3) * 1000 { // a guest of nothing but zeros is the hardest to hold
		q.write()
	}
	return q
}

func (q *modelQEMU) write() (place int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if place = q.random.IntN(len(q.pages)); q.random.IntN(8) == 0 {
		place = len(q.pages) - 1
	}
	if q.pages[place] = nil; q.random.IntN(4) > 0 {
		q.pages[place] = bytes.Repeat(order.AppendUint64(nil, q.random.Uint64()), page/8)
	}
	return place
}

func (q *modelQEMU) read(place int) []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.pages[place]
}

// start returns the stream of a new migration, and a channel that takes that migration's error.
func (q *modelQEMU) start(t *testing.T) (Source, <-chan error) {
	var ends [2]*net.UnixConn
	for i, fd := range must.Get(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)) {
		file := os.NewFile(uintptr(fd), "stream")
		ends[i] = must.Get(net.FileConn(file)).(*net.UnixConn)
		file.Close()
		t.Cleanup(func() { ends[i].Close() })
	}
	q.stream = ends[0]
	q.paused.Store(false)
	q.hasLeave.Store(!q.needsLeave)
	ended := make(chan error, 1)
	go func() { ended <- q.migrate() }()
	setBuffer := func(size int) error { return ends[0].SetWriteBuffer(size / 2) }
	return Source{Stream: ends[1], NoteOwnStop: func() error { return nil }, SetBuffer: setBuffer, TakesLeave: q.needsLeave, NeedsLeave: q.needsLeave}, ended
}

func (q *modelQEMU) migrate() error {
	const threshold = 1000
	answered := make(chan error, 1)
	go func(stream io.Reader) {
		var err error
		if q.needsLeave {
			err = expect(stream, switchoverAck)
			q.hasLeave.Store(err == nil)
		}
		answered <- errors.Join(err, expect(stream, loadedWell))
	}(q.stream)
	header := len(magic) + 5 + len(q.Machine)
	_, err := q.stream.Write(slices.Insert(q.Encode(), header, []byte("\x08"+openReturnPath+"\x08"+ping+"1234")...))
	var left, logged []int
	for place := range q.pages {
		left = append(left, place)
	}
	for err == nil {
		if logged = append(logged, q.write()); len(left) < threshold {
			slices.Sort(logged)
			if left, logged = append(left, logged...), nil; len(left) < threshold && q.hasLeave.Load() {
				q.paused.Store(true)
				last := q.section(left)
				last[0] = kindEnd
				_, err = q.stream.Write(slices.Concat([]byte("\x08"+switchoverStart), last, streamsEnd))
				break
			}
		}
		sent := min(len(left), 1+q.random.IntN(500))
		_, err = q.stream.Write(q.section(left[:sent]))
		left = left[sent:]
	}
	return errors.Join(err, <-answered)
}

func expect(stream io.Reader, message string) error {
	heard := make([]byte, len(message))
	if _, err := io.ReadFull(stream, heard); err != nil || string(heard) != message {
		return fmt.Errorf("heard %x, and not %x: %v", heard, message, err)
	}
	return nil
}

func (q *modelQEMU) section(places []int) []byte {
	var records []byte
	for _, place := range places {
		size := q.Blocks[0].Pages()
		records = AppendPage(records, q.Blocks[place/size].Name, place%size, q.read(place))
	}
	return q.Wrap(records)
}

// The first migration's pause is called off before the relay's last pages are taken.
func TestTheDestinationGetsEveryWriteAndQEMUPausesOnlyWhenAllowed(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			q := newModelQEMU(seed, seed%2 == 0)
			size := q.Blocks[0].Pages()
			to := NewDestination([]Block{q.Blocks[1], q.Blocks[0]}, keyed.NewKeys().Patch)
			held, stream := make([][]byte, len(q.pages)), q.Encode()
			held[2*size], held[2*size+1] = []byte("a new QEMU's"), []byte("own ROM")
			for _, calledOff := range []bool{true, false} {
				source, ended := q.start(t)
				r := New(source, to)
				send := func() {
					written, more := r.Take()
					stream = append(stream, more...)
					for index := range memory.PagesOf(written) {
						held[(index+size)%(2*size)] = q.read((index + size) % (2 * size))
					}
				}
				if preamble := must.Get(r.Open()); !preamble.Equal(q.Preamble) {
					t.Fatalf("the preamble is %+v", preamble)
				}
				for done := false; !done; send() {
					done = must.Get(r.AwaitFirstPass())
				}
				for range 20 {
					_, _, err := r.Advance(0)
					must.Do(t, err)
					send()
				}
				if time.Sleep(50 * time.Millisecond); q.paused.Load() {
					t.Fatal("QEMU has paused its guest unasked")
				}
				for must.Do(t, r.AllowPause()); !r.Paused(); {
					send()
					_, _, err := r.Advance(64)
					must.Do(t, err)
				}
				must.Do(t, r.AwaitLastPage())
				if devices := must.Get(r.Devices()); string(devices) != "\x08"+switchoverStart+deviceState+descriptionKind+"\x00\x00\x00\x00" {
					t.Errorf("the device state is %q", devices)
				}
				if must.Do(t, <-ended); !calledOff {
					send()
				}
				r.Fail(io.EOF)
			}

			loader := newParser(bytes.NewReader(stream))
			for must.Do(t, loader.readPreamble()); loader.err == nil; {
				loader.beginSection()
				loader.readRecords(func(block, index int, data []byte) {
					if held[block*size+index] = slices.Clone(data); block < 2 {
						t.Fatal("a page of the guest's memory is in the destination's stream")
					}
				})
				loader.readFooter()
			}
			if !errors.Is(loader.err, io.EOF) || !slices.EqualFunc(held, q.pages, bytes.Equal) {
				t.Error("the memories differ, and the destination's stream ends with", loader.err)
			}
		})
	}
}

type recordedStream struct {
	io.Reader
	io.Writer
}

func (recordedStream) Close() error { return nil }

var small = Preamble{"pc", 2, []Block{{"pc.ram", 4 * page}, {"pc.bios", page}}}

// relayWhole reads a whole stream of the guest that is small.
func relayWhole(stream []byte) (written []memory.Span, rest []byte, err error) {
	source := Source{Stream: recordedStream{bytes.NewReader(stream), io.Discard}, NoteOwnStop: func() error { return nil }, SetBuffer: func(int) error { return nil }}
	r := New(source, NewDestination(small.Blocks[:1], keyed.Key{}))
	r.Drain()
	preamble, err := r.Open()
	if err != nil {
		return nil, nil, err
	}
	_, err = r.Devices()
	written, rest = r.Take()
	return written, append(preamble.Encode(), rest...), err
}

func smallStream(between string, record []byte) []byte {
	last := small.Wrap(AppendPage(AppendPage(record, "pc.ram", 1, nil), "pc.bios", 0, nil))
	last[0] = kindEnd
	return slices.Concat(small.Encode(), []byte(between), last, streamsEnd)
}

var unknownStreams = map[string][]byte{
	"a section of disk bitmaps":      smallStream("\x01\x00\x00\x00\x03\x0cdirty-bitmap\x00\x00\x00\x00\x00\x00\x00\x01", nil),
	"a device that comes early":      smallStream("\x04\x00\x00\x00\x09", nil),
	"the command to expect postcopy": smallStream("\x08\x00\x03\x00\x00", nil),
	"an XBZRLE page":                 smallStream("", order.AppendUint64(nil, 0x40)),
	"multifd's flush":                smallStream("", order.AppendUint64(nil, 0x200)),
	"a page past its block":          smallStream("", AppendPage(nil, "pc.ram", 4, nil)),
	"a page of no block":             smallStream("", AppendPage(nil, "vga", 0, nil)),
	"no guest's memory":              Preamble{"pc", 2, small.Blocks[1:]}.Encode(),
	"another version":                []byte("QEVM\x00\x00\x00\x02\x07"),
}

func TestOnlyAStreamWithAnUnknownPartIsLeftToQEMU(t *testing.T) {
	for name, stream := range unknownStreams {
		if _, _, err := relayWhole(stream); !errors.Is(err, ErrUnknown) {
			t.Errorf("a stream with %s gave %v", name, err)
		}
	}
	whole := smallStream("", nil)
	for length := range len(whole) {
		if _, _, err := relayWhole(whole[:length]); !errors.Is(err, ErrBroken) {
			t.Errorf("a stream that ends after %d bytes gave %v", length, err)
		}
	}
	// A balloon's hints keep pages out of the first pass.
	if written, _, err := relayWhole(whole); err != nil || !slices.Equal(written, []memory.Span{{End: 4}}) {
		t.Errorf("a first pass of one page has named %v, with %v", written, err)
	}
}

func TestAGuestThatIsStoppedWithoutLeaveIsNotTakenForPaused(t *testing.T) {
	var answers bytes.Buffer
	stream := recordedStream{bytes.NewReader(smallStream("\x08"+openReturnPath, nil)), &answers}
	r := New(Source{Stream: stream, NoteOwnStop: func() error { return nil }, SetBuffer: func(int) error { return nil }, TakesLeave: true, NeedsLeave: true}, NewDestination(small.Blocks[:1], keyed.Key{}))
	must.Get(r.Open())
	if _, err := r.Devices(); err == nil || r.Paused() || answers.Len() > 0 {
		t.Errorf("the relay has answered %x, and gave %v", answers.Bytes(), err)
	}
}

func TestAMigrationCompletesOnlyIfItHasStoppedTheGuestItself(t *testing.T) {
	const running, paused = runStateSection + "\x08running\x00\x00\x00", runStateSection + "\x07paused\x00\x00\x00\x00"
	for sections, own := range map[string]bool{running: true, paused + running: true, paused: false, running + paused: false} {
		whole := smallStream("\x08"+openReturnPath, nil)
		whole = slices.Insert(whole, len(whole)-len(streamsEnd), []byte(sections)...)
		var answers bytes.Buffer
		noted := false
		source := Source{Stream: recordedStream{bytes.NewReader(whole), &answers}, SetBuffer: func(int) error { return nil }}
		source.NoteOwnStop = func() error { noted = answers.Len() == 0; return nil }
		r := New(source, NewDestination(small.Blocks[:1], keyed.Key{}))
		r.Drain()
		must.Get(r.Open())
		if _, err := r.Devices(); errors.Is(err, ErrStoppedBefore) == own || noted != own || Completes(answers.Bytes()) != own {
			t.Errorf("after %q the relay has answered %x, and gave %v; noted: %v", sections, answers.Bytes(), err, noted)
		}
		for size := 1; size < 3*runStateSize; size++ {
			var witness StopWitness
			for part := range slices.Chunk(whole, size) {
				witness.See(part)
			}
			if err := witness.Vouch(source.NoteOwnStop); (err == nil) != own {
				t.Errorf("%q in parts of %d bytes gave %v", sections, size, err)
			}
		}
		ofPaused := StopWitness{Stopped: "paused"}
		if ofPaused.See(whole); (ofPaused.Vouch(source.NoteOwnStop) == nil) == own {
			t.Errorf("a guest that moves paused is misjudged after %q", sections)
		}
	}
}

func FuzzStream(f *testing.F) {
	f.Add(smallStream("\x08"+openReturnPath, AppendPage(nil, "pc.bios", 0, zeros[:])))
	for _, stream := range unknownStreams {
		f.Add(stream)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		written, rest, err := relayWhole(stream)
		if err != nil && !errors.Is(err, ErrUnknown) && !errors.Is(err, ErrBroken) {
			t.Fatal(err)
		}
		end := -1
		for _, span := range written {
			if span.First <= end || span.Len() <= 0 || span.End > small.Blocks[0].Pages() {
				t.Fatal("the written pages are", written)
			}
			end = span.End
		}
		if rest == nil {
			return
		}
		loader := newParser(bytes.NewReader(rest))
		for must.Do(t, loader.readPreamble()); loader.in.Buffered() > 0; must.Do(t, loader.err) {
			loader.beginSection()
			loader.readRecords(func(int, int, []byte) {})
			loader.readFooter()
		}
	})
}

// A guest can put the start of a description into a device's state. That only holds the rest back.
func TestNoPartThatGoesAheadEndsTheDeviceState(t *testing.T) {
	const description = descriptionKind + "\x00\x00\x01\x00" + descriptionBegins
	for _, devices := range []string{`a {"b" device`, "an imitation" + description + "and more"} {
		var shown []byte
		state := newParser(iotest.OneByteReader(strings.NewReader(devices+descriptionKind+"\x00\x00\x00\x04"+`{"a}`))).readDevices(nil, func(sure []byte) { shown = bytes.Clone(sure) })
		if want, _, _ := strings.Cut(devices, description); string(shown) != want || !bytes.HasPrefix(state, shown) {
			t.Errorf("%q went ahead of %q", shown, state)
		}
	}
}
