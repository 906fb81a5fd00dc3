package destination

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pipe"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/libvirt"
)

// A loader is a transfer of QEMU's engine. It passes the source's stream to a QEMU that libvirt
// starts. Only that QEMU can say whether the guest is whole.
type loader struct {
	vm     *localvm.Copy
	served atomic.Bool
	hungUp atomic.Bool // QEMU has closed its end of the stream

	// ended ends with errLoaded, or else with the reason why the guest never will be.
	ended context.Context
	end   context.CancelCauseFunc
}

var errLoaded = errors.New("the guest is loaded")

func receiveStream(vm *localvm.Copy, _ bool, _ stream.Hello) (transfer, error) {
	l := &loader{vm: vm}
	l.ended, l.end = context.WithCancelCause(context.Background())
	return l, nil
}

func (l *loader) serve(channel *stream.Conn) error {
	var offer libvirt.Offer
	if l.served.Swap(true) || pipe.ReadGreeting(channel, &offer) != nil {
		return nil
	}
	receiving, err := l.vm.ReceiveDomain(offer)
	if err != nil {
		l.end(err)
		return errors.Join(err, pipe.Greet(channel, stream.Acceptance{Refusal: err.Error(), Incompatible: fleet.IsIncompatible(err)}))
	}
	defer receiving.Stream.Close()
	channel.LimitUnread(pipe.MaxUnread)
	go func() {
		err := <-receiving.Loaded
		if err == nil {
			l.end(errLoaded)
			return
		}
		l.end(err)
		l.vm.Log().Warn("the domain was not loaded", "error", err)
		channel.Close()
	}()
	if pipe.Greet(channel, stream.Acceptance{Cookie: receiving.Cookie}) != nil {
		return nil
	}
	if err := pipe.Receive(channel, watchedStream{receiving.Stream, &l.hungUp}); !errors.Is(err, pipe.ErrChannelEnded) {
		l.hungUp.Store(true)
		return err
	}
	return nil
}

// A watchedStream notes when QEMU closes its end.
type watchedStream struct {
	io.ReadWriter
	hungUp *atomic.Bool
}

func (s watchedStream) Read(into []byte) (int, error) {
	n, err := s.ReadWriter.Read(into)
	if err != nil && !errors.Is(err, net.ErrClosed) {
		s.hungUp.Store(true)
	}
	return n, err
}

// describeLoadFailure answers a source whose stream has failed. If this host's QEMU has hung up, it
// waits for libvirt to say why. The move may be nil.
func (m *move) describeLoadFailure(ctx context.Context) stream.Message {
	answer := stream.Message{LoadFailure: true}
	if m == nil {
		return answer
	}
	if l, isDomain := m.transfer.(*loader); isDomain && l.hungUp.Load() {
		if err := l.check(ctx, answer); err != nil {
			answer.Reason, answer.Incompatible = err.Error(), fleet.IsIncompatible(err)
		}
	}
	return answer
}

func (l *loader) check(ctx context.Context, _ stream.Message) error {
	select {
	case <-l.ended.Done():
	case <-ctx.Done():
		return nil
	}
	if err := context.Cause(l.ended); !errors.Is(err, errLoaded) {
		return err
	}
	return nil
}

func (l *loader) undo(context.Context) ([]uint32, error) {
	return nil, errors.New("the pause ran late, and QEMU takes a guest only once")
}

func (l *loader) digest() uint64 { return 0 }
func (l *loader) fail(err error) { l.end(err) }
