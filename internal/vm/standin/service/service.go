// Package service is the UDP protocol that the lab's guests answer.
//
// A guest keeps a few registers in its memory and nowhere else, and never
// filters duplicates, so a client notices a write that a move lost or repeated.
// Every reply also says how the guest's writer is keeping up.
//
// The package is the codec only. It does no I/O and allocates nothing.
package service

import (
	"encoding/binary"
	"errors"
	"time"
)

const (
	// Port is where a guest listens.
	Port = 7777

	// Registers is how many a guest has. Each starts at zero.
	Registers = 16

	// Size is the length of a message without padding. A reply is as long as
	// its request, and no request may be shorter than this.
	Size = 44

	// MaxSize is the longest message that fits a tenant's 1500-byte packet.
	MaxSize = 1472
)

// An Op is what a request does to its register.
type Op uint8

const (
	Read  Op = iota + 1 // leaves it alone
	Add                 // adds Value to it
	Write               // sets it to Value
)

// A Request is one operation on one register.
type Request struct {
	ID       uint64 // the client's own; the reply repeats it
	Op       Op
	Register uint8
	Value    uint64
}

// A Reply answers a Request. Its counts run from the guest's boot, across moves.
type Reply struct {
	ID    uint64
	Value uint64 // the register, after the operation

	// Done counts page writes made. Due counts those too, and those that the
	// configured rate asked for and that were given up. Writes fall due in a stall
	// but not in a pause, so between two replies the slowdown is 1 - ΔDone/ΔDue.
	Done, Due uint64

	// Stalled is the time lost to throttling. Only a stand-in can tell.
	Stalled time.Duration
}

// Both messages are big-endian:
//
//	request: 'F' 'Q' op register | id | value | zeros
//	reply:   'F' 'R' 0  0        | id | value | done | due | stalled
const (
	requestMagic = 'F'<<8 | 'Q'
	replyMagic   = 'F'<<8 | 'R'
)

// ErrMalformed is what parsing anything but the expected message gives.
var ErrMalformed = errors.New("not a message of the guest service")

// Put writes r over the first Size bytes of b. The rest of b is padding.
func (r Request) Put(b []byte) {
	binary.BigEndian.PutUint16(b, requestMagic)
	b[2], b[3] = byte(r.Op), r.Register
	binary.BigEndian.PutUint64(b[4:], r.ID)
	binary.BigEndian.PutUint64(b[12:], r.Value)
	clear(b[20:Size])
}

// ParseRequest reads what Request.Put writes.
func ParseRequest(b []byte) (Request, error) {
	if len(b) < Size || binary.BigEndian.Uint16(b) != requestMagic {
		return Request{}, ErrMalformed
	}
	r := Request{
		Op:       Op(b[2]),
		Register: b[3],
		ID:       binary.BigEndian.Uint64(b[4:]),
		Value:    binary.BigEndian.Uint64(b[12:]),
	}
	if r.Op < Read || r.Op > Write || r.Register >= Registers {
		return Request{}, ErrMalformed
	}
	return r, nil
}

// Apply returns what a register holds after r, given what it held before.
func (r Request) Apply(before uint64) uint64 {
	switch r.Op {
	case Add:
		return before + r.Value
	case Write:
		return r.Value
	}
	return before
}

// Put writes r over the first Size bytes of b. The rest of b is padding.
func (r Reply) Put(b []byte) {
	binary.BigEndian.PutUint16(b, replyMagic)
	b[2], b[3] = 0, 0
	binary.BigEndian.PutUint64(b[4:], r.ID)
	binary.BigEndian.PutUint64(b[12:], r.Value)
	binary.BigEndian.PutUint64(b[20:], r.Done)
	binary.BigEndian.PutUint64(b[28:], r.Due)
	binary.BigEndian.PutUint64(b[36:], uint64(r.Stalled))
}

// ParseReply reads what Reply.Put writes.
func ParseReply(b []byte) (Reply, error) {
	if len(b) < Size || binary.BigEndian.Uint16(b) != replyMagic {
		return Reply{}, ErrMalformed
	}
	return Reply{
		ID:      binary.BigEndian.Uint64(b[4:]),
		Value:   binary.BigEndian.Uint64(b[12:]),
		Done:    binary.BigEndian.Uint64(b[20:]),
		Due:     binary.BigEndian.Uint64(b[28:]),
		Stalled: time.Duration(binary.BigEndian.Uint64(b[36:])),
	}, nil
}
