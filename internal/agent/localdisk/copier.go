package localdisk

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/keyed"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// A copier is the source's side of a copy. Its methods are the steps that session.go draws.
type copier struct {
	*session
	host  *Host
	vm    string
	files []openFile
	order Order
	keys  keyed.Keys

	link             *link
	conns            []*stream.Conn
	sender           atomic.Pointer[pages.Sender] // nil until the channels are open
	data             regions
	copied, compared *pages.Blocks
}

func (h *Host) newCopier(ctx context.Context, vm string, files []openFile, order Order) *copier {
	return &copier{session: newSession(ctx, order.To.Name), host: h, vm: vm, files: files, order: order, keys: keyed.NewKeys()}
}

func (c *copier) close() {
	c.end(nil)
	if sender := c.sender.Load(); sender != nil {
		sender.Close()
	}
}

func (c *copier) sent() fleet.Bytes {
	if sender := c.sender.Load(); sender != nil {
		return sender.Sent()
	}
	return 0
}

func (c *copier) inTurn(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return c.explain(err)
		}
	}
	return nil
}

func (c *copier) dialFor(purpose stream.Purpose) func() error {
	return func() error {
		conn, err := c.host.config.Dial(c.ctx, c.order.To, stream.Hello{Purpose: purpose, VM: c.vm, Move: c.order.Move, Keys: c.keys, Channels: channels})
		if err == nil {
			c.link = c.session.link(conn)
		}
		return err
	}
}

func (c *copier) openChannels() error {
	greeting, err := c.link.await()
	if err != nil {
		return err
	}
	go c.link.keepAlive()
	blocks, compared, err := divide(c.files, greeting.Has, nil)
	if err != nil {
		return err
	}
	var conns []pages.Conn
	for range channels {
		conn, err := c.host.config.Dial(c.ctx, c.order.To, stream.Hello{Purpose: stream.DiskChannel, VM: c.vm, Move: c.order.Move})
		if err != nil {
			return err
		}
		conn.Tune(stream.Bulk, c.order.Rate/channels)
		c.conns, conns = append(c.conns, conn), append(conns, c.watch(conn))
	}
	sender := pages.NewSender(c.watchSource(blocks), nil, c.keys, conns)
	sender.Compress(c.host.config.Compression)
	c.copied, c.compared, c.data = blocks, compared, greeting.Data.withDataOf(nil, blocks)
	c.sender.Store(sender)
	c.Limit(c.order.Rate)
	return nil
}

// Limit caps the copy's rate, once its channels are open. It may be called at any time.
func (c *copier) Limit(rate fleet.Rate) {
	if sender := c.sender.Load(); sender != nil {
		sender.Limit(rate)
		for _, conn := range c.conns {
			conn.SetShare(rate / channels)
		}
	}
}

func (c *copier) compareReadOnly() error {
	digest, err := c.digest(c.compared, c.keys)
	if err != nil {
		return err
	}
	return c.link.ask(message{Step: compareStep, Digest: digest})
}

func (c *copier) sendAll() error {
	sender := c.sender.Load()
	if err := sender.LearnSome(c.ctx, c.data.spans(c.copied.Pages())); err != nil {
		return err
	}
	return sender.Sync(c.ctx, c.findData(), true)
}

// findData returns all the pages in which either host has had data since the copy began.
func (c *copier) findData() []memory.Span {
	c.data = c.data.withDataOf(c.files, c.copied)
	return c.data.spans(c.copied.Pages())
}

// verifyDestination has the destination read from its drive what it has been sent.
func (c *copier) verifyDestination(spans []memory.Span) error {
	sender := c.sender.Load()
	return c.inTurn(
		func() error { return sender.WaitAcked(0) },
		func() error { return c.link.ask(message{Step: writeOutStep}) },
		func() error { return sender.CheckSink(c.ctx, spans) },
	)
}

// readAgain has both hosts read some spans from their drives at the same time. It returns the pages
// that have changed on the source since they were sent.
func (c *copier) readAgain(spans []memory.Span) ([]memory.Span, error) {
	theirs := make(chan error, 1)
	go func() { theirs <- c.verifyDestination(spans) }()
	changed, err := c.sender.Load().Changed(c.ctx, spans, false)
	return changed, cmp.Or(<-theirs, err)
}

// verifyFrom has both hosts read the files again, from page first on. It fails if either host's
// files differ from what was sent.
func (c *copier) verifyFrom(first int) error {
	for _, f := range c.files {
		if f.direct {
			continue
		}
		if err := f.dropCache(); err != nil {
			return err
		}
	}
	var spans []memory.Span
	for _, span := range c.findData() {
		if span.First = max(span.First, first); span.Len() > 0 {
			spans = append(spans, span)
		}
	}
	changed, err := c.readAgain(spans)
	if err == nil && len(changed) > 0 {
		err = errors.New("the source's files no longer hold what was sent: another program writes them, or their drive is failing")
	}
	return err
}

func (c *copier) verify() error { return c.verifyFrom(0) }

func (c *copier) complete() error { return c.askWithDigest(message{Step: completeStep}) }

// askWithDigest has the destination take a step once it holds all that has been sent.
func (c *copier) askWithDigest(m message) error {
	sender := c.sender.Load()
	var sizes []fleet.Bytes
	for _, f := range c.files {
		status, err := f.Stat()
		if err != nil {
			return err
		}
		sizes = append(sizes, fleet.Bytes(status.Size()))
	}
	if err := sender.WaitAcked(0); err != nil {
		return err
	}
	m.Digest, m.Passes, m.Sizes = sender.Digest(), sender.Passes(), sizes
	return c.link.ask(m)
}
