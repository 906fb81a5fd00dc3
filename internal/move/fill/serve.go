package fill

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"
)

// A Destination is what a fill needs of a staged copy.
type Destination struct {
	Pages int

	// Open opens a disk by its place in the VM's list. It may wait until ctx ends, or for ever.
	Open func(ctx context.Context, disk int) (Disk, error)

	// Store writes consecutive pages, and appends their keyed hashes. Calls may overlap.
	Store func(page int, data []byte, hashes []uint64) ([]uint64, error)

	// Inherit is given the notes that the source has not found false. They are not for this fill, but for the VM's next move.
	Inherit func([]Note)

	// Warn is told why a disk cannot be read, once for each disk.
	Warn func(disk int, err error)
}

// Serve obeys one fill's source, until that hangs up or breaks the protocol. It waits for no read, and
// calls Store no more once it has answered the order to stop, or has returned.
//
// A read lands in a buffer of its own. So one that ends late can change nothing.
func (d Destination) Serve(conn Conn) error {
	ctx, cancel := context.WithCancel(context.Background())
	s := &server{Destination: d, conn: conn, disks: map[int]*servedDisk{}, opens: make(chan struct{}, mostOpens), answers: newOutbox(conn, func(int) {})}
	defer s.answers.close()
	defer conn.Close()
	orders := bufio.NewReaderSize(conn, bufferSize)
	err := s.obey(ctx, orders)
	cancel()
	s.stop()
	if err == nil && s.failure.Load() == nil && s.answers.post(message{kind: stopping}) {
		err = s.inherit(orders)
	}
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return err
}

type server struct {
	Destination
	conn    Conn
	answers *outbox
	disks   map[int]*servedDisk
	opens   chan struct{} // has a place for each disk that is being opened
	ordered atomic.Int32
	failure atomic.Pointer[error]

	gate    sync.RWMutex // held for reading to store pages and to answer
	stopped bool
}

type servedDisk struct {
	open   atomic.Pointer[Disk]
	warned sync.Once
}

// errands has a place for each call that waits for a storage, in any fill.
var errands = make(chan struct{}, mostErrands)

func runErrand(call func() error) error {
	select {
	case errands <- struct{}{}:
		defer func() { <-errands }()
		return call()
	default:
		return fmt.Errorf("%d other reads are waiting for this host's storage", mostErrands)
	}
}

// obey returns nil when it is told to stop.
func (s *server) obey(ctx context.Context, orders *bufio.Reader) error {
	for {
		order, err := readMessage(orders)
		switch {
		case err != nil:
			return err
		case order.kind == stopping:
			return nil
		case order.kind == opening && order.number < maxDisks && s.disks[order.number] == nil:
			s.disks[order.number] = new(servedDisk)
			go s.open(ctx, order.number, s.disks[order.number])
		case order.kind == reading && s.ordered.Add(1) <= mostOrdered:
			notes, err := decodeNotes(order.body, s.Pages)
			if err != nil {
				return err
			}
			if !read(notes).isSound() || s.disks[notes[0].Disk] == nil || s.disks[notes[0].Disk].open.Load() == nil {
				return errors.New("the source has ordered a read that is too long, or is of no open disk")
			}
			go s.read(order.number, notes, s.disks[notes[0].Disk])
		default:
			return fmt.Errorf("the source's message of kind %d and number %d is out of place in a fill", order.kind, order.number)
		}
	}
}

func (s *server) open(ctx context.Context, place int, served *servedDisk) {
	select {
	case s.opens <- struct{}{}:
		defer func() { <-s.opens }()
	case <-ctx.Done():
		return
	}
	var disk Disk
	err := runErrand(func() (err error) {
		disk, err = s.Open(ctx, place)
		return err
	})
	found := unreadable
	if err == nil {
		if found = shared; disk.IsLocal() {
			found = local
		}
		served.open.Store(&disk)
		context.AfterFunc(ctx, func() { disk.Close() })
	}
	s.answer(opening, place, func() ([]byte, error) {
		s.warn(place, served, err)
		return []byte{byte(found)}, nil
	})
}

func (s *server) warn(place int, served *servedDisk, err error) {
	if err != nil {
		served.warned.Do(func() { s.Warn(place, err) })
	}
}

// buffers suit O_DIRECT, and hold a read that begins and ends within a block.
var buffers = sync.Pool{New: func() any { return new(AlignedBuffer(longestRead + page)) }}

// AlignedBuffer returns memory that begins at a page's edge.
func AlignedBuffer(size int) []byte {
	room := make([]byte, size+page)
	return room[-uintptr(unsafe.Pointer(&room[0]))%page:][:size]
}

func (s *server) read(serial int, notes read, served *servedDisk) {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	offset, length := notes.extent()
	began := time.Now()
	failure := runErrand(func() error {
		_, err := (*served.open.Load()).ReadAt((*buffer)[:length], offset)
		return err
	})
	body := binary.BigEndian.AppendUint64(make([]byte, 0, 8+8*CountPages(notes)), uint64(time.Since(began)))
	s.ordered.Add(-1)
	s.answer(reading, serial, func() (_ []byte, err error) {
		if s.warn(notes[0].Disk, served, failure); failure != nil {
			return body, nil
		}
		hashes := make([]uint64, 0, mostPagesPerRead)
		for _, n := range notes {
			if hashes, err = s.Store(n.Page, (*buffer)[n.Offset-offset:n.end()-offset], hashes); err != nil {
				return nil, err
			}
		}
		return binary.Append(body, binary.BigEndian, hashes)
	})
}

// answer does the rest of an order, unless the fill has stopped. So the source hears of every page
// that is stored, or else the connection breaks.
func (s *server) answer(to kind, number int, finish func() (body []byte, err error)) {
	s.gate.RLock()
	defer s.gate.RUnlock()
	if s.stopped {
		return
	}
	body, err := finish()
	if err == nil && !s.answers.post(message{to, number, body}) {
		err = errors.New("the source does not read the fill's answers")
	}
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
		s.conn.Close()
	}
}

func (s *server) stop() {
	s.gate.Lock()
	defer s.gate.Unlock()
	s.stopped = true
}

// inherit takes notes, up to a message that has none.
func (s *server) inherit(from *bufio.Reader) error {
	var all []Note
	for end := 0; ; {
		m, err := readMessage(from)
		if err != nil {
			return err
		}
		notes, err := decodeNotes(m.body, s.Pages)
		if err != nil {
			return err
		}
		for _, n := range notes {
			if n.Page < end {
				return errors.New("the source's notes are out of order")
			}
			end = n.Page + n.Pages
		}
		if all = append(all, notes...); len(notes) == 0 {
			s.Inherit(all)
			return nil
		}
	}
}
