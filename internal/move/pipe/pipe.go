// Package pipe carries a hypervisor's own migration stream over one of a move's channels: at the
// granted pace, and compressed as far as that helps. It does not look into the stream.
//
//	source                        destination
//	a greeting, as JSON ────────►
//	                    ◄──────── a greeting
//	the stream, in frames ──────► (package compress)
//	                    ◄──────── what the other hypervisor answers, as it is
package pipe

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/compress"
	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/move/pace"
)

// A Channel is a connection to the other host. What is written stays in its buffer until Flush.
type Channel interface {
	io.ReadWriter
	Flush() error
}

// Greet sends what the other hypervisor must know before the stream begins.
func Greet(channel Channel, greeting any) error {
	text, err := json.Marshal(greeting)
	if err != nil {
		return err
	}
	return send(channel, binary.BigEndian.AppendUint32(nil, uint32(len(text))), text)
}

// ReadGreeting undoes Greet.
func ReadGreeting(channel Channel, greeting any) error {
	var length uint32
	if err := binary.Read(channel, binary.BigEndian, &length); err != nil {
		return err
	}
	if length > maxGreeting {
		return fmt.Errorf("a greeting of %d bytes is too long", length)
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(channel, text); err != nil {
		return err
	}
	return json.Unmarshal(text, greeting)
}

func send(channel Channel, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := channel.Write(part); err != nil {
			return err
		}
	}
	return channel.Flush()
}

// A Sender is the source's end. It is safe for concurrent use.
type Sender struct {
	Channel Channel
	Format  format.Format // the channel's
	Budget  *compress.Budget

	frame      compress.Packer
	pace       pace.Pacer
	hurried    atomic.Bool
	errand     atomic.Pointer[func()]
	sent, wire atomic.Int64
}

// Limit sets the rate on the wire.
func (s *Sender) Limit(rate fleet.Rate) {
	s.pace.Set(rate)
	if s.hurried.Load() {
		s.pace.Set(0)
	}
}

// Hurry lifts the limit for good, because the guest is paused.
func (s *Sender) Hurry() {
	s.hurried.Store(true)
	s.pace.Set(0)
}

// BeforeNextFrame has Run call do, which may therefore use the channel.
func (s *Sender) BeforeNextFrame(do func()) { s.errand.Store(&do) }

// Sent is how much of the stream has been sent.
func (s *Sender) Sent() fleet.Bytes { return fleet.Bytes(s.sent.Load()) }

// Wire is what that took after compression.
func (s *Sender) Wire() fleet.Bytes { return fleet.Bytes(s.wire.Load()) }

// Run carries the stream until the hypervisor ends it, which is no error: whether it was whole is
// for the hypervisors to say. An error is the channel's. The caller must close both in the end.
func (s *Sender) Run(ctx context.Context, hypervisor io.ReadWriter) error {
	go func() { _, _ = io.Copy(hypervisor, s.Channel) }() // a failure shows in the other direction too
	for buffer := make([]byte, frameSize); ; {
		n, ended := hypervisor.Read(buffer)
		if ended != nil {
			return nil
		}
		if do := s.errand.Swap(nil); do != nil {
			(*do)()
		}
		if err := s.Send(ctx, buffer[:n], true); err != nil {
			return err
		}
	}
}

// Send carries some of a stream, for a caller that does not use Run. Calls must not overlap.
func (s *Sender) Send(ctx context.Context, stream []byte, paced bool) error {
	for piece := range slices.Chunk(stream, frameSize) {
		s.frame.Add(piece)
		err := s.frame.Pack(s.Budget, compress.Link{Rate: s.pace.Rate(), Channels: 1, Format: s.Format}, func(parts [][]byte) error {
			length := compress.Length(parts)
			if paced {
				if err := s.pace.Wait(ctx, length); err != nil {
					return err
				}
			}
			s.wire.Add(int64(length))
			return send(s.Channel, parts...)
		})
		if err != nil {
			return err
		}
		s.sent.Add(int64(len(piece)))
	}
	return nil
}

// Receive is the destination's end. It returns when the channel ends, or the hypervisor stops reading.
func Receive(channel Channel, hypervisor io.ReadWriter) error {
	go func() {
		answer := make([]byte, maxAnswer)
		for {
			n, err := hypervisor.Read(answer)
			if err != nil || send(channel, answer[:n]) != nil {
				return
			}
		}
	}()
	frames, buffer := compress.NewReader(channel), make([]byte, frameSize)
	for {
		n, err := frames.Read(buffer)
		if err != nil {
			return errors.Join(ErrChannelEnded, err)
		}
		if _, err := hypervisor.Write(buffer[:n]); err != nil {
			return err
		}
	}
}

// ErrChannelEnded means that the source has hung up, or has sent something that is no frame.
var ErrChannelEnded = errors.New("the source's channel has ended")
