package destination

import (
	"context"
	"errors"

	"github.com/tallowmere/ferry/internal/agent/localvm"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
)

// An engine begins a transfer into a staged copy. It returns one even with an error, for the
// move to fail with. Package source has the other half of each engine.
type engine func(vm *localvm.Copy, reused bool, offer stream.Hello) (transfer, error)

var engines = map[fleet.Engine]engine{
	fleet.PageEngine:   receivePages,
	fleet.StreamEngine: receiveDomain,
}

// A transfer is an engine's work on one move. Calls of check and undo do not overlap.
type transfer interface {
	// serve stores what one of the source's channels carries, until that ends. Losing the source is no error.
	serve(*stream.Conn) error

	// check returns once the copy is whole, and could run.
	check(ctx context.Context, paused stream.Message) error

	// undo readies the copy for another pause, and returns the pages that the source must send again.
	undo(ctx context.Context) (rewritten []uint32, err error)

	// digest is that of the copy's memory after check, or zero if the engine makes none.
	digest() uint64

	// fail ends any wait for the source.
	fail(error)
}

// receivePages begins the destination's half of Ferry's own engine.
func receivePages(vm *localvm.Copy, reused bool, offer stream.Hello) (transfer, error) {
	region := vm.Keeper().Memory()
	c := &checker{sink: pages.NewMemorySink(region), vm: vm.Keeper(), sendsAgain: offer.SendsAgain, filler: newFiller(vm)}
	close(c.filler.vetted) // by staging
	if !reused {
		c.pages = pages.NewReceiver(c.sink, offer.Keys, offer.Channels)
		c.pages.MayBeFreed(vm.CheckMemoryIsWhole)
		return c, region.Clear()
	}
	c.pages = pages.ReuseReceiver(c.sink, offer.Keys, offer.Channels)
	c.pages.MayBeFreed(vm.CheckMemoryIsWhole)
	go func() { _ = region.MapAllocated() }() // or the guest maps each page as it first touches it
	return c, c.sink.Reuse()
}

func (c *checker) serve(conn *stream.Conn) error { return c.filler.serve(c.pages, conn) }

func servePages(received *pages.Receiver, conn *stream.Conn) error {
	if err := received.Serve(conn); !errors.As(err, new(*pages.PeerError)) {
		return err
	}
	return nil
}

// A storer is a transfer that counts the memory that it has stored. Its move then reports its CPU time.
type storer interface{ stored() fleet.Bytes }

func (c *checker) stored() fleet.Bytes { return c.pages.Stored() }
func (c *checker) digest() uint64      { return c.pages.Digest() }
func (c *checker) fail(err error)      { c.pages.Fail(err) }
