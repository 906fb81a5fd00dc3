package pages

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A Feed is a pass whose pages the caller supplies, as from QEMU's migration stream. It drops the
// pages that the sink already holds. One goroutine calls Put and then End, and the channels'
// goroutines do the hashing and sending.
type Feed struct {
	sender   *Sender
	failed   context.Context // ends with the first channel's failure
	channels *errgroup.Group
	hurry    context.CancelFunc

	// By channel:
	filling []*parcel
	queues  []chan *parcel
}

// A parcel is some pages on their way from Put to their channel.
type parcel struct {
	index  []uint32
	pages  [][]byte // in buffer, or nil for zeros
	buffer batchBuffer
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

// Feed begins a pass. The caller must End it, even after an error.
func (s *Sender) Feed(ctx context.Context) *Feed {
	s.passes++
	f := &Feed{sender: s, filling: make([]*parcel, len(s.channels))}
	f.channels, f.failed = errgroup.WithContext(ctx)
	pacing, hurry := context.WithCancel(f.failed)
	f.hurry = hurry
	for _, c := range s.channels {
		queue := make(chan *parcel, queuedParcels)
		f.queues = append(f.queues, queue)
		c.wait = func(n int) error {
			_ = s.pace.Wait(pacing, n) // which fails at once after Hurry
			return context.Cause(f.failed)
		}
		f.channels.Go(func() error { return c.sendParcels(queue) })
	}
	return f
}

// Put adds whole pages to the pass, from the given one on. Nil data is one page of zeros. Pages may
// come in any order, and a later version replaces an earlier one. Put copies the data, and waits
// while the page's channel is behind.
func (f *Feed) Put(first int, data []byte) error {
	count := max(len(data)/page, 1)
	if first < 0 || first > f.sender.whole.End-count || data != nil && len(data) != count*page {
		return fmt.Errorf("%d bytes at page %d are not whole pages of a source of %d pages", len(data), first, f.sender.whole.End)
	}
	for i := range count {
		channel := f.sender.channelOf(first + i)
		p := f.filling[channel]
		if p == nil {
			p = parcels.Get().(*parcel)
			p.index, p.pages = p.index[:0], p.pages[:0]
			f.filling[channel] = p
		}
		var copied []byte
		if data != nil {
			copied = p.buffer[len(p.index)*page:][:page]
			copy(copied, data[i*page:])
		}
		p.index, p.pages = append(p.index, uint32(first+i)), append(p.pages, copied)
		if len(p.index) == maxBatch {
			if err := f.passOn(channel); err != nil {
				return err
			}
		}
	}
	return nil
}

func (f *Feed) passOn(channel int) error {
	p := f.filling[channel]
	if p == nil {
		return nil
	}
	f.filling[channel] = nil
	select {
	case f.queues[channel] <- p:
		return nil
	case <-f.failed.Done():
		return context.Cause(f.failed)
	}
}

// Hurry lets the rest of the pass go at full speed, for a paused VM. Any goroutine may call it.
func (f *Feed) Hurry() { f.hurry() }

// End returns once every page has been sent. [Sender.WaitAcked] waits until they are stored.
func (f *Feed) End() (err error) {
	defer f.hurry()
	for channel, queue := range f.queues {
		err = cmp.Or(err, f.passOn(channel))
		close(queue)
	}
	f.queues = nil
	return cmp.Or(f.channels.Wait(), err)
}

func (c *channelSender) sendParcels(queue <-chan *parcel) error {
	for p := range queue {
		for i, index := range p.index {
			if n := len(c.index); n == maxBatch || n > 0 && index <= c.index[n-1] {
				if err := c.send(false); err != nil {
					return err
				}
			}
			c.addPage(index, p.pages[i])
		}
		parcels.Put(p)
	}
	return c.send(true)
}
