package stream

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/limits"
	"github.com/tallowmere/ferry/internal/system/peerclock"
	"github.com/tallowmere/ferry/internal/system/wait"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

// A Message is what one host of a move says to the other. An empty one is a
// heartbeat.
type Message struct {
	Ready  bool          `json:"ready,omitzero"` // the copy is staged
	Word   handover.Word `json:"word,omitzero"`
	Pause  int           `json:"pause,omitzero"`  // the number of the pause at which the sender of Word stood
	Reason string        `json:"reason,omitzero"` // for a refusal, or for Discarded

	// Incompatible is the mark of Reason. See [fleet.Incompatible].
	Incompatible bool `json:"incompatible,omitzero"`

	// LoadFailure asks whether the destination's QEMU has failed to load a domain, or answers that.
	// Reason is set if it has.
	LoadFailure bool `json:"load_failure,omitzero"`

	// Format, with Ready, is the part of the offer's that the destination knows too.
	Format format.Format `json:"format,omitzero"`

	// Reused, with Ready, means that the copy holds what an earlier move of the VM had sent.
	Reused bool `json:"reused,omitzero"`

	// Rewritten, with the word Ready, lists the pages that the destination's hypervisor has
	// written to. The source must send them again.
	Rewritten []uint32 `json:"rewritten,omitzero"`

	// CountsFrames, with Ready, promises a message with Frames on this link once the VM has resumed.
	CountsFrames bool          `json:"counts_frames,omitzero"`
	Frames       *fleet.Frames `json:"frames,omitzero"`

	// CPU, with Frames, is the processor time that the destination has spent on the move.
	CPU time.Duration `json:"cpu,omitzero"`

	// SparesCores, with Ready, says whether the destination wants channels to be on trial. It is nil from an
	// agent that cannot try them.
	SparesCores *bool `json:"spares_cores,omitzero"`

	// Withdrawn means that the source has given the move up, and that no other is expected to follow.
	Withdrawn bool `json:"withdrawn,omitzero"`

	// MissedWrite means that the check after the commit has failed, or answers that no copy is left to mark.
	MissedWrite bool `json:"missed_write,omitzero"`

	// Patient, unless nil, tells the other host what SetPatient was told.
	Patient *bool `json:"patient,omitzero"`

	// RidesOutCuts, unless nil, tells the other host what RideOutCuts was told.
	RidesOutCuts *bool `json:"rides_out_cuts,omitzero"`

	// PauseIsNear means that the source's last pass was so short that its pause may come next.
	PauseIsNear bool `json:"pause_is_near,omitzero"`

	// DevicesFollow means that a pause is coming which has device state. Each end readies its buffer.
	DevicesFollow bool `json:"devices_follow,omitzero"`

	// Disk, unless nil, asks the destination to check its disk, or answers that. Reason is set
	// if the check failed.
	Disk *DiskCheck `json:"disk,omitzero"`

	// RunningFor, with Resumed, is for how long the guest has run already. A domain runs before libvirt says so.
	RunningFor time.Duration `json:"running_for,omitzero"`

	// With Paused:
	Passes  int       `json:"passes,omitzero"` // how many the channels have carried
	Digest  uint64    `json:"digest,omitzero"`
	Due     time.Time `json:"-"` // when to stop waiting for Released, by the clock of whoever holds the message
	Devices []byte    `json:"-"`

	// Streamed, with Paused, is how much of a domain's stream precedes its device state.
	Streamed fleet.Bytes `json:"streamed,omitzero"`

	// DevicesAhead means that the fields of Paused are set, with a part of the device state. Paused brings the rest.
	// DevicesAt is how much of that state earlier messages have carried.
	DevicesAhead bool `json:"devices_ahead,omitzero"`
	DevicesAt    int  `json:"devices_at,omitzero"`
}

// A frame is a message as it travels. Its times are by its sender's clock, from when that made
// the link. So a message that is read late gives its reader no more time than any other.
type frame struct {
	Message
	SentAt time.Duration `json:"sent_at"`
	DueAt  time.Duration `json:"due_at,omitzero"`
}

// A DiskCheck says which disk the source has, and how long the destination is to keep it open.
type DiskCheck struct {
	Identity []byte        `json:"identity,omitzero"`
	Lease    time.Duration `json:"lease,omitzero"`
}

// A Link carries messages both ways, and notices when the other host is gone.
type Link struct {
	// In delivers what is heard, and is closed after the link has broken.
	In <-chan Message

	// Frames delivers the first Message.Frames, which In does not, and is closed with In.
	Frames chan fleet.Frames

	peerCPU atomic.Int64

	made   time.Time
	out    chan Message
	broken context.Context
	fail   context.CancelCauseFunc

	retimed chan struct{} // the heartbeats' timing has changed
	mu      sync.Mutex
	patient bool
	rides   bool // see RideOutCuts
}

// NewLink returns at once, with a link over whatever connect returns.
func NewLink(ctx context.Context, connect func(context.Context) (*Conn, error)) *Link {
	in := make(chan Message, maxQueued)
	l := &Link{In: in, Frames: make(chan fleet.Frames, 1), made: time.Now(), out: make(chan Message, maxQueued), retimed: make(chan struct{}, 1)}
	l.broken, l.fail = context.WithCancelCause(ctx)
	go func() {
		defer close(in)
		defer close(l.Frames)
		c, err := connect(l.broken)
		if err != nil {
			l.fail(err)
			return
		}
		context.AfterFunc(l.broken, func() { c.Close() })
		go l.write(c)
		l.fail(l.read(c, in))
	}()
	return l
}

// Send queues a message, and never blocks.
func (l *Link) Send(m Message) {
	select {
	case l.out <- m:
	default:
	}
}

// SetPatient says whether the link should outlast a long silence, at both its ends. That
// is for a move that waits for its drain, which has hours of work to lose and no hurry.
func (l *Link) SetPatient(patient bool) {
	if l.retime(&l.patient, patient) {
		l.Send(Message{Patient: &patient})
	}
}

// RideOutCuts says whether the link should outlast a silence of limits.Cut, at both its ends.
func (l *Link) RideOutCuts(rides bool) {
	if l.retime(&l.rides, rides) {
		l.Send(Message{RidesOutCuts: &rides})
	}
}

// RidesOutCuts returns what RideOutCuts was last told.
func (l *Link) RidesOutCuts() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.rides
}

func (l *Link) retime(setting *bool, to bool) (changed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if changed, *setting = *setting != to, to; changed {
		wait.Wake(l.retimed)
	}
	return changed
}

// expectHeartbeat starts the wait for the other host's next message. It returns how
// long that wait is, and how often to send heartbeats.
func (l *Link) expectHeartbeat(c *Conn) (timeout, interval time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	timeout, interval = heartbeatTimeout, heartbeatInterval
	if l.patient {
		timeout, interval = patientTimeout, patientInterval
	} else if l.rides {
		timeout = limits.Cut
	}
	c.socket.SetReadDeadline(time.Now().Add(timeout))
	return timeout, interval
}

// PeerCPU is the Message.CPU that came with the figures in Frames.
func (l *Link) PeerCPU() time.Duration { return time.Duration(l.peerCPU.Load()) }

// Broken is done once the link is, and its cause says why.
func (l *Link) Broken() context.Context { return l.broken }

// Close hangs up. Messages that are still queued are lost.
func (l *Link) Close() { l.fail(errors.New("this host closed the link")) }

func (l *Link) write(c *Conn) {
	beat := time.NewTicker(heartbeatInterval)
	defer beat.Stop()
	var m Message                                // a heartbeat comes first, so that the other host soon knows this one's clock
	for c.send(l.frameOf(m), m.Devices) == nil { // read sees a failure too, after whatever the peer said last
		if m.DevicesFollow {
			c.socket.out = hypervisor.NewStateBuffer()
		}
		m = Message{}
		select {
		case m = <-l.out:
		case <-beat.C:
		case <-l.retimed:
			_, interval := l.expectHeartbeat(c)
			beat.Reset(interval)
		case <-l.broken.Done():
			return
		}
	}
}

func (l *Link) frameOf(m Message) frame {
	f := frame{Message: m, SentAt: time.Since(l.made)}
	if !m.Due.IsZero() {
		f.DueAt = m.Due.Sub(l.made)
	}
	return f
}

func (l *Link) read(c *Conn, in chan<- Message) error {
	var latest Message    // of those that were put into in
	var queuedDevices int // bytes that were put into in since it was last seen empty
	var peer peerclock.Estimate
	for {
		l.expectHeartbeat(c)
		m, err := readMessage(c, &peer)
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			timeout, _ := l.expectHeartbeat(c)
			return fmt.Errorf("no heartbeat from the host at %v for %v", c.socket.RemoteAddr(), timeout)
		case errors.Is(err, io.EOF):
			return fmt.Errorf("the host at %v closed the connection", c.socket.RemoteAddr())
		case err != nil:
			return err
		case m.DevicesFollow:
			if cap(c.room) < hypervisor.UsualStateSize && c.takesDevices.Load() {
				c.room = hypervisor.NewStateBuffer()
			}
			continue
		case m.Patient != nil:
			l.retime(&l.patient, *m.Patient)
			continue
		case m.RidesOutCuts != nil:
			l.retime(&l.rides, *m.RidesOutCuts)
			continue
		case m.Frames != nil:
			l.peerCPU.Store(int64(min(max(m.CPU, 0), 24*time.Hour)))
			if len(l.Frames) == 0 {
				// The controller would refuse this host's whole report for an absurd figure from the other host.
				l.Frames <- fleet.Frames{Dropped: min(m.Frames.Dropped, math.MaxUint32), LongestWait: min(m.Frames.LongestWait, time.Hour)}
			}
			continue
		case !m.Ready && !m.Withdrawn && !m.PauseIsNear && !m.DevicesAhead && !m.MissedWrite && !m.LoadFailure && m.Disk == nil && m.Word == "" && m.Reason == "":
			continue
		case m.Word != "" && m.Word == latest.Word && m.Pause == latest.Pause && len(in) > 0:
			// The same word is still waiting to be read. Repeats could fill the queue, and
			// then nothing here would notice that the other host has gone.
			continue
		}
		if len(in) == 0 {
			queuedDevices = 0
		}
		queuedDevices += len(m.Devices)
		if queuedDevices > 2*maxRaw {
			return fmt.Errorf("the host at %v sends device state faster than a VM can be paused", c.socket.RemoteAddr())
		}
		latest = m
		select {
		case in <- m:
		case <-l.broken.Done():
			return nil
		}
	}
}

func readMessage(c *Conn, peer *peerclock.Estimate) (Message, error) {
	var f frame
	devices, err := readFrame(c, &f, c.takesDevices.Load)
	if err != nil {
		return Message{}, err
	}
	now := time.Now()
	peer.Hear(f.SentAt, now)
	if f.DueAt != 0 {
		f.Due = peer.When(f.DueAt, now)
	}
	f.Devices = devices
	return f.Message, nil
}

// On the wire, a frame is two 32-bit lengths, that much JSON, and that many raw bytes.
const (
	maxJSON = 16 << 10
	maxRaw  = 64 << 20 // QEMU's device state is a few hundred kB
)

func (c *Conn) send(v any, raw []byte) error {
	// Device state is sent in a pause, which has no time to grow the buffer by steps.
	c.socket.out = slices.Grow(c.socket.out, len(raw)+len(raw)/64)
	if err := writeFrame(c, v, raw); err != nil {
		return err
	}
	return c.Flush()
}

func writeFrame(w io.Writer, v any, raw []byte) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	frame := binary.BigEndian.AppendUint32(nil, uint32(len(text)))
	frame = binary.BigEndian.AppendUint32(frame, uint32(len(raw)))
	if _, err := w.Write(append(frame, text...)); err != nil {
		return err
	}
	_, err = w.Write(raw)
	return err
}

// readFrame refuses raw bytes unless takesRaw allows them, which it asks once they are announced.
func readFrame(r io.Reader, v any, takesRaw func() bool) (raw []byte, err error) {
	var lengths [8]byte
	if _, err := io.ReadFull(r, lengths[:]); err != nil {
		return nil, err
	}
	textLen, rawLen := binary.BigEndian.Uint32(lengths[:]), binary.BigEndian.Uint32(lengths[4:])
	if textLen > maxJSON || rawLen > maxRaw || rawLen > 0 && !takesRaw() {
		return nil, fmt.Errorf("a frame of %d and %d bytes is too long", textLen, rawLen)
	}
	var frame []byte
	if c, isConn := r.(*Conn); isConn && rawLen > 0 {
		frame = slices.Grow(c.room, int(textLen+rawLen))
		c.room = frame[textLen+rawLen : textLen+rawLen] // for the state's next part
	}
	frame = slices.Grow(frame, int(textLen+rawLen))[: textLen+rawLen : textLen+rawLen]
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	return frame[textLen:], json.Unmarshal(frame[:textLen], v)
}
