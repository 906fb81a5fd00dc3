package record

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"time"
)

// A Client is a process that sends requests to VMs from one host.
type Client struct {
	Name   string   `json:"name"`
	Host   string   `json:"host"`
	Prober bool     `json:"prober,omitzero"` // measures silence; the others are the scenario's traffic
	VMs    []string `json:"vms"`
}

// A History is all that one client sent and heard.
type History struct {
	Client
	Requests []Request // in the order sent
	Repeats  []Request // requests again, once for each reply after the first

	// Whole means that the client ended in good order. If not, it may have made
	// writes that are not here.
	Whole bool

	ClockError time.Duration // set by Load
}

// A Request reads a VM's counter, or adds one to it.
type Request struct {
	VM    uint32 // index into the Client's VMs
	Write bool
	Sent  int64 // Unix nanoseconds, just before it was
	Reply
}

// A Reply is a VM's answer. The zero Reply is none.
type Reply struct {
	At    int64  // Unix nanoseconds, by the kernel's stamp on the packet
	Value uint64 // the counter, after any write

	// The VM's own totals of page writes, and of time lost to throttling. Only
	// probers record them.
	Done, Due uint64
	Stalled   time.Duration
}

// After a line of JSON that is the Client, a history is a series of frames: one
// of these bytes, then varints. Times count from that of the frame before.
const (
	readFrame  = 'r' // time, VM
	writeFrame = 'w' // time, VM
	replyFrame = 'a' // time, requests sent since its own, value, done, due, stalled
	endFrame   = '.'
)

// A HistoryWriter records a client as it runs, at about 13 bytes a request. It
// is for one goroutine, and never waits for the disk.
type HistoryWriter struct {
	out    *spool
	frames []byte
	last   int64
	sent   uint64
}

// CreateHistory starts a client's history in the record at dir.
func CreateHistory(dir string, c Client) (*HistoryWriter, error) {
	header, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	out, err := createSpool(filepath.Join(dir, clientsDir, c.Name))
	if err != nil {
		return nil, err
	}
	return &HistoryWriter{out: out, frames: append(header, '\n')}, nil
}

// Sent records a request, and returns the id by which its reply is to name it.
func (w *HistoryWriter) Sent(at int64, vm int, write bool) (id uint64) {
	kind := byte(readFrame)
	if write {
		kind = writeFrame
	}
	w.frame(kind, at, uint64(vm))
	w.sent++
	return w.sent - 1
}

// Heard records a reply, unless no request had that id.
func (w *HistoryWriter) Heard(id uint64, r Reply) {
	if id < w.sent {
		w.frame(replyFrame, r.At, w.sent-1-id, r.Value, r.Done, r.Due, uint64(r.Stalled))
	}
}

func (w *HistoryWriter) frame(kind byte, at int64, fields ...uint64) {
	w.frames = binary.AppendVarint(append(w.frames, kind), at-w.last)
	w.last = at
	for _, field := range fields {
		w.frames = binary.AppendUvarint(w.frames, field)
	}
	if len(w.frames) >= historyBatchBytes {
		w.out.write(w.frames)
		w.frames = w.frames[:0]
	}
}

// Close marks the history whole, and ends it.
func (w *HistoryWriter) Close() error {
	w.out.write(append(w.frames, endFrame))
	return w.out.close()
}

// decodeHistory reads as much of a history as was written.
func decodeHistory(b []byte) (History, error) {
	var h History
	header, b, _ := bytes.Cut(b, []byte{'\n'})
	if err := json.Unmarshal(header, &h.Client); err != nil {
		return h, fmt.Errorf("the history has no header: %w", err)
	}
	h.Requests = make([]Request, 0, len(b)/12)
	frames := varints{rest: b}
	for at := int64(0); len(frames.rest) > 0 && !frames.short; {
		kind := frames.rest[0]
		frames.rest = frames.rest[1:]
		if kind == endFrame {
			h.Whole = true
			break
		}
		at += frames.signed()
		if err := h.decodeFrame(kind, at, &frames); err != nil {
			return h, fmt.Errorf("the history is damaged %d bytes from its end: %w", len(frames.rest), err)
		}
	}
	return h, nil
}

func (h *History) decodeFrame(kind byte, at int64, frames *varints) error {
	switch kind {
	case readFrame, writeFrame:
		vm := frames.next()
		if frames.short {
			return nil
		}
		if vm >= uint64(len(h.VMs)) {
			return errors.New("a request to an unknown VM")
		}
		h.Requests = append(h.Requests, Request{VM: uint32(vm), Write: kind == writeFrame, Sent: at})
	case replyFrame:
		back := frames.next()
		reply := Reply{At: at, Value: frames.next(), Done: frames.next(), Due: frames.next(), Stalled: time.Duration(frames.next())}
		if frames.short {
			return nil
		}
		if back >= uint64(len(h.Requests)) {
			return errors.New("a reply to no request")
		}
		request := &h.Requests[len(h.Requests)-1-int(back)]
		if request.At != 0 {
			h.Repeats = append(h.Repeats, *request)
			request = &h.Repeats[len(h.Repeats)-1]
		}
		request.Reply = reply
	default:
		return fmt.Errorf("unknown frame %#x", kind)
	}
	return nil
}

// varints reads numbers until they run short, and zeros after that.
type varints struct {
	rest  []byte
	short bool
}

func (v *varints) next() uint64 {
	n, size := binary.Uvarint(v.rest)
	v.skip(size)
	return n
}

func (v *varints) signed() int64 {
	n, size := binary.Varint(v.rest)
	v.skip(size)
	return n
}

func (v *varints) skip(size int) {
	if size <= 0 {
		v.rest, v.short = nil, true
		return
	}
	v.rest = v.rest[size:]
}
