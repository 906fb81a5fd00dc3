package destination

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/tallowmere/ferry/internal/move/stream"
)

// This file gives a domain's QEMU its device state. QEMU reads the guest's memory as it loads that,
// so it gets none until the memory is right, and knows of no pause until then.

// A deviceLoad is the device state of one pause, which can come in parts. The loader's lock guards it.
type deviceLoad struct {
	first   stream.Message // says what the memory and the stream must hold
	taken   int            // bytes
	waiting net.Buffers
	begun   bool // QEMU may have read some

	ctx  context.Context // ends with the reason why QEMU will get no more
	stop context.CancelCauseFunc
	done chan struct{}
	err  error // of the memory's check, once done is closed
}

// loadAhead takes a part that comes before the source's word Paused. The move may be nil.
func (m *move) loadAhead(part stream.Message) {
	if m == nil {
		return
	}
	if l, isDomain := m.transfer.(*loader); isDomain && l.pages.Load() != nil {
		l.takeDevices(part)
	}
}

func (l *loader) takeDevices(part stream.Message) *deviceLoad {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.changed.Tell()
	if l.devices == nil {
		d := &deviceLoad{first: part, done: make(chan struct{})}
		d.ctx, d.stop = context.WithCancelCause(l.ended)
		l.devices = d
		go func() {
			defer close(d.done)
			d.err = l.feed(d)
		}()
	}
	switch d := l.devices; {
	case part.DevicesAt != d.taken || part.Passes != d.first.Passes || part.Digest != d.first.Digest:
		d.stop(errors.New("a part of the device state is missing, or is that of another pause"))
	case d.taken+len(part.Devices) > maxDevices:
		d.stop(fmt.Errorf("the source sends over %d bytes of device state", maxDevices))
	default:
		d.taken, d.waiting = d.taken+len(part.Devices), append(d.waiting, part.Devices)
	}
	return l.devices
}

// feed returns only once QEMU is to get no more.
func (l *loader) feed(d *deviceLoad) error {
	if err := checkDigest(l.pages.Load(), d.first); err != nil {
		return err
	}
	for {
		var parts net.Buffers
		l.mu.Lock()
		qemu, changed := l.qemu, l.changed.Next()
		if qemu != nil && l.streamed == d.first.Streamed && d.ctx.Err() == nil {
			parts, d.waiting, d.begun = d.waiting, nil, true
		}
		l.mu.Unlock()
		if len(parts) > 0 {
			_, _ = io.Copy(qemu, &parts) // the keeper tells of a QEMU that has ended
		}
		select {
		case <-changed:
		case <-d.ctx.Done():
			return nil
		}
	}
}

func (l *loader) check(ctx context.Context, paused stream.Message) error {
	if l.pages.Load() == nil {
		return l.awaitEnd(ctx)
	}
	d := l.takeDevices(paused)
	select {
	case <-d.done:
		if err := cmp.Or(d.err, context.Cause(d.ctx)); !errors.Is(err, errLoaded) {
			return err
		}
	case <-ctx.Done():
	}
	return nil
}

// undo fails once QEMU has been given device state, since it takes that only once. The next attempt
// starts another QEMU, from the memory that this one leaves as a spare.
func (l *loader) undo(context.Context) ([]uint32, error) {
	declined := errors.New("the pause ran late, and QEMU takes a guest only once")
	l.mu.Lock()
	d := l.devices
	if d != nil {
		d.stop(declined)
	}
	begun := d == nil || d.begun
	l.mu.Unlock()
	if begun {
		return nil, declined
	}
	<-d.done
	l.update(func() { l.devices = nil })
	l.pages.Load().Unseal()
	return nil, nil
}
