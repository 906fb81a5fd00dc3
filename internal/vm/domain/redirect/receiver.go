package redirect

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/domain/tap"
)

// A greeting is the receiver's answer.
type greeting struct {
	Refusal string `json:"refusal,omitzero"`
}

// A Receiver is the destination's end, for one move. It is safe for concurrent use.
//
// Its source can put frames only into the ports of the guest that it has sent, and only from the commit until
// longestRedirect after that.
type Receiver struct {
	committed  chan struct{}
	overflowed int // frames for which a queue had no room; only Serve uses it

	mu        sync.Mutex
	offered   bool // or it is too late for that
	inlets    []*tap.Inlet
	resumed   bool
	lastUse   time.Time // the resume, the last frame that the guest has got by the redirect, or when it was last behind
	given     int
	undecided int // frames that have been read, and neither given nor dropped
}

// NewReceiver returns one whose guest still runs on its source.
func NewReceiver() *Receiver { return &Receiver{committed: make(chan struct{})} }

// Serve takes a source's offer to redirect frames to the ports of the QEMU with that pid. It returns when the
// redirect has ended, or ctx has, and says how many frames the guest has got by it.
func (r *Receiver) Serve(ctx context.Context, conn Conn, ports []Port, pid int) (given int, _ error) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	context.AfterFunc(ctx, func() { conn.Close() })
	go r.Limit(ctx, end)
	var names []Name
	if err := pipe.ReadGreeting(conn, &names); err != nil {
		return 0, err
	}
	inlets, err := r.open(names, ports, pid)
	if err != nil {
		return 0, errors.Join(err, pipe.Greet(conn, greeting{Refusal: err.Error()}))
	}
	defer r.close()
	if err := pipe.Greet(conn, greeting{}); err != nil {
		return 0, err
	}
	if !r.awaitCommit(ctx) {
		return 0, nil
	}

	var delivering sync.WaitGroup
	queues := make([]*queue, len(inlets))
	for i, inlet := range inlets {
		queues[i] = newQueue()
		delivering.Go(func() { r.deliver(ctx, inlet, queues[i]) })
	}
	marks := make(chan struct{}, 1)
	go func() {
		defer end()
		r.awaitQuiet(ctx, conn, marks)
	}()
	err = r.readRecords(conn, queues, marks)
	delivering.Wait()
	if ctx.Err() != nil {
		err = nil
	}
	if r.overflowed > 0 {
		err = errors.Join(err, fmt.Errorf("%d frames were dropped, since the guest did not take them", r.overflowed))
	}
	return r.given, err
}

// Limit calls end once the source's time is up, or ctx has ended.
func (r *Receiver) Limit(ctx context.Context, end func()) {
	defer end()
	if r.awaitCommit(ctx) {
		wait.For(ctx, longestRedirect)
	}
}

// IsCommitted reports whether NoteCommitted has been called.
func (r *Receiver) IsCommitted() bool {
	select {
	case <-r.committed:
		return true
	default:
		return false
	}
}

func (r *Receiver) awaitCommit(ctx context.Context) bool {
	select {
	case <-r.committed:
		return true
	case <-ctx.Done():
		return false
	}
}

// open fails once the guest is loaded, since an inlet begins by discarding frames.
func (r *Receiver) open(names []Name, ports []Port, pid int) (inlets []*tap.Inlet, err error) {
	if len(names) > len(ports) {
		return nil, fmt.Errorf("the domain has %d ports here, and not %d", len(ports), len(names))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.offered {
		return nil, errors.New("the move has a redirect already, or has come to its pause")
	}
	r.offered = true
	ports = slices.Clone(ports)
	for _, name := range names {
		var inlet *tap.Inlet
		if i := slices.IndexFunc(ports, func(p Port) bool { return p.Name == name }); i < 0 {
			err = fmt.Errorf("the interface %s has no TAP here", name.MAC)
		} else {
			inlet, err = ports[i].openInlet(pid)
			ports = slices.Delete(ports, i, i+1)
		}
		if err != nil {
			closeAll(inlets)
			return nil, err
		}
		inlets = append(inlets, inlet)
	}
	r.inlets = inlets
	return inlets, nil
}

// openInlet first undoes a race in Open vSwitch. If that has a port of the TAP's name before libvirt makes the
// device, it can write the device's flags back as they were before libvirt brought it up.
func (p Port) openInlet(pid int) (*tap.Inlet, error) {
	if p.IsLibvirts {
		if err := p.TAP.BringUp(); err != nil {
			return nil, err
		}
	}
	return p.TAP.OpenInlet(pid)
}

func (r *Receiver) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	closeAll(r.inlets)
	r.inlets = nil
}

func closeAll(inlets []*tap.Inlet) {
	for _, inlet := range inlets {
		inlet.Close()
	}
}

// readRecords closes the queues when the connection has ended.
func (r *Receiver) readRecords(conn io.Reader, queues []*queue, marks chan<- struct{}) error {
	for _, queue := range queues {
		defer close(queue.frames)
	}
	for in := bufio.NewReaderSize(conn, tap.MaxFrame); ; {
		next, err := readRecord(in, len(queues))
		if err != nil {
			return err
		}
		if len(next.frame) == 0 {
			wait.Wake(marks)
			continue
		}
		if r.count(1, 0); !queues[next.port].offer(next.frame) {
			r.count(-1, 0)
			r.overflowed++
		}
	}
}

// deliver returns once the queue has been closed, and all its frames are dealt with.
func (r *Receiver) deliver(ctx context.Context, inlet *tap.Inlet, queue *queue) {
	inlet.Relieve()
	looks := time.NewTicker(lookEvery)
	defer looks.Stop()
	for frames := queue.frames; frames != nil || inlet.Pending() > 0; {
		var batch []tap.Frame
		select {
		case frame, open := <-frames:
			if !open {
				frames = nil
				break
			}
			batch = queue.takeWith(frame)
		case <-looks.C:
		case <-ctx.Done():
			return
		}
		kept := inlet.Pending()
		given := inlet.Deliver(ctx, batch)
		r.count(inlet.Pending()-kept-len(batch), given)
	}
}

func (r *Receiver) count(undecided, given int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.undecided += undecided
	if r.given += given; given > 0 {
		r.lastUse = time.Now()
	}
}

// awaitQuiet returns once the guest has run for quietTime without a need of the redirect, or ctx has ended.
func (r *Receiver) awaitQuiet(ctx context.Context, conn Conn, marks <-chan struct{}) {
	for marked := false; wait.For(ctx, lookEvery); {
		r.mu.Lock()
		if slices.ContainsFunc(r.inlets, (*tap.Inlet).IsBehind) {
			r.lastUse = time.Now()
		}
		quiet, undecided := r.resumed && time.Since(r.lastUse) > quietTime, r.undecided
		r.mu.Unlock()
		switch {
		case !quiet:
			marked = false
		case marked && undecided == 0:
			return
		case !marked:
			_, _ = conn.Write([]byte{0}) // its reader notices a connection that has ended
			_ = conn.Flush()
			select {
			case <-marks:
				marked = true
			case <-ctx.Done():
			}
		}
	}
}

// NoteLoaded must come once QEMU has loaded the guest, and before that can run here.
func (r *Receiver) NoteLoaded() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offered = true
	for _, inlet := range r.inlets {
		inlet.Hold()
	}
}

// NoteCalledOff undoes NoteLoaded. The guest runs on its source again.
func (r *Receiver) NoteCalledOff() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, inlet := range r.inlets {
		inlet.Discard()
	}
}

// NoteCommitted lets the source's frames in. It can be repeated, by one goroutine.
func (r *Receiver) NoteCommitted() {
	if !r.IsCommitted() {
		close(r.committed)
	}
}

// NoteResumed begins the time in which the switches learn the guest's new place.
func (r *Receiver) NoteResumed() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.resumed {
		r.resumed, r.lastUse = true, time.Now()
	}
}
