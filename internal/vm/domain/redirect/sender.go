package redirect

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// A Sender is the source's end. Its methods are for one goroutine.
type Sender struct {
	conn    Conn
	pid     int
	outlets []*outlet

	ctx     context.Context // ends with the redirect
	end     context.CancelFunc
	started bool
	working sync.WaitGroup
	filled  chan struct{}

	mu       sync.Mutex // also for the outlets
	owesMark bool
}

// An outlet is one old port.
type outlet struct {
	Port
	backlog *tap.Backlog // nil until the start, since it would keep the TAP of a QEMU that has ended

	ready  bool // unsent begins with the frames of the pause
	unsent frames
	taken  frames // what the guest would lack if it ran on here
}

// frames is a queue that drops what does not fit, as a port does.
type frames struct {
	all  []tap.Frame
	size int
}

func (f *frames) add(more []tap.Frame) {
	for _, frame := range more {
		if f.size+len(frame) <= maxUnsent {
			f.all, f.size = append(f.all, frame), f.size+len(frame)
		}
	}
}

func (f *frames) addFirst(earlier []tap.Frame) {
	later := f.all
	*f = frames{}
	f.add(earlier)
	f.add(later)
}

// Offer readies a redirect from the ports of the QEMU with that pid, and takes the connection.
func Offer(conn Conn, ports []Port, pid int) (_ *Sender, err error) {
	s := &Sender{conn: conn, pid: pid, filled: make(chan struct{}, 1)}
	s.ctx, s.end = context.WithCancel(context.Background())
	context.AfterFunc(s.ctx, func() { conn.Close() })
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	var names []Name
	for _, port := range ports {
		names, s.outlets = append(names, port.Name), append(s.outlets, &outlet{Port: port})
	}
	if err := pipe.Greet(conn, names); err != nil {
		return nil, err
	}
	var answer greeting
	if err := pipe.ReadGreeting(conn, &answer); err != nil {
		return nil, err
	}
	if answer.Refusal != "" {
		return nil, errors.New(answer.Refusal)
	}
	go s.listen()
	return s, nil
}

func (s *Sender) listen() {
	defer s.end()
	for question := make([]byte, 1); ; s.update(func() { s.owesMark = true }) {
		if _, err := io.ReadFull(s.conn, question); err != nil {
			return
		}
	}
}

// A TakeUnread has the frames of the pause taken from an old port. It returns once the port's queues may be read,
// with a function that waits for those frames.
type TakeUnread func(tap.TAP) func() tap.Unread

// Start redirects the frames of a guest that has been released, and does not wait.
func (s *Sender) Start(take TakeUnread) {
	if s.started || s.ctx.Err() != nil {
		return
	}
	s.started = true
	time.AfterFunc(longestRedirect, s.end)
	for _, o := range s.outlets {
		s.working.Go(func() { s.read(o, take) })
	}
	s.working.Go(s.send)
}

func (s *Sender) read(o *outlet, take TakeUnread) {
	backlog, err := o.TAP.Borrow(s.pid)
	if s.update(func() { o.backlog, o.ready = backlog, err != nil }); err != nil {
		return // QEMU has ended, or the guest has given the interface up
	}
	awaitUnread := take(o.TAP)
	s.working.Go(func() {
		unread := awaitUnread()
		s.update(func() {
			o.unsent.addFirst(unread.All())
			o.taken.addFirst(unread.IfResumed())
			o.ready = true
		})
	})
	for s.ctx.Err() == nil {
		began := time.Now()
		if !o.backlog.Await(lookEvery) {
			wait.For(s.ctx, lookEvery-time.Since(began)) // a queue that has gone does not wait
			continue
		}
		s.update(o.collect)
	}
}

// collect needs the lock.
func (o *outlet) collect() {
	if o.backlog != nil {
		more := o.backlog.Take().All()
		o.unsent.add(more)
		o.taken.add(more)
	}
}

func (s *Sender) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	wait.Wake(s.filled)
}

func (s *Sender) send() {
	defer s.end()
	out := bufio.NewWriterSize(s.conn, tap.MaxFrame)
	for {
		select {
		case <-s.filled:
		case <-s.ctx.Done():
			return
		}
		for _, next := range s.takeUnsent() {
			_ = next.write(out) // Flush returns the error
		}
		if out.Flush() != nil || s.conn.Flush() != nil {
			return
		}
	}
}

func (s *Sender) takeUnsent() (records []record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	marks := s.owesMark && s.ctx.Err() == nil && !slices.ContainsFunc(s.outlets, func(o *outlet) bool { return !o.ready })
	for port, o := range s.outlets {
		if marks {
			o.collect()
		}
		if o.ready {
			for _, frame := range o.unsent.all {
				records = append(records, record{port, frame})
			}
			o.unsent = frames{}
		}
	}
	if marks {
		records, s.owesMark = append(records, record{}), false
	}
	return records
}

// Recall ends a redirect that has started, and queues its frames for a guest that has not run on its
// destination. It must come before the guest runs here again.
func (s *Sender) Recall() (err error) {
	if !s.started {
		return nil
	}
	s.end()
	s.working.Wait()
	for _, o := range s.outlets {
		if o.backlog != nil {
			err = errors.Join(err, o.backlog.Return(o.taken.all))
		}
	}
	s.Close()
	return err
}

// Context ends with the redirect.
func (s *Sender) Context() context.Context { return s.ctx }

// Await returns once a redirect that has started has ended, or ctx has.
func (s *Sender) Await(ctx context.Context) {
	if !s.started {
		return
	}
	select {
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
}

// Close ends the redirect, and lets go of the ports. It can be repeated.
func (s *Sender) Close() {
	s.end()
	s.working.Wait()
	for _, o := range s.outlets {
		if o.backlog != nil {
			o.backlog.Close()
		}
	}
	s.started = false
}
