package pages

import (
	"io"

	"github.com/tallowmere/ferry/internal/move/format"
	"github.com/tallowmere/ferry/internal/vm/memory"
)

// This file lists what the engine needs at its two ends. A memory.Region is a Source and a
// MemorySink is its Sink. Blocks is both, for anything that has ReadAt and WriteAt.

// A Source is a sequence of pages that can be read while something else writes to them.
type Source interface {
	Pages() int

	// Visit passes on the pages of a span in order, in runs. The contents are valid during the
	// call, and may change meanwhile. They may be nil for a run of zeros. Visit is called
	// concurrently.
	Visit(span memory.Span, each func(run memory.Span, contents memory.View)) error
}

// A DirtyLog says which pages of a Source have been written. [memory.Tracker] describes the methods.
type DirtyLog interface {
	Watcher
	Harvest(span memory.Span, runs []memory.Span) ([]memory.Span, error)
}

// A Sink is the pages that a Receiver fills. Its Visit must read the pages themselves, and no cache.
type Sink interface {
	Source

	// Open returns one channel's access to the pages. No two channels use the same page at once.
	Open() (Store, error)

	// Disturbed lists the pages that may have changed other than through a Store since the last
	// call, as far as the sink can tell without reading them. No Store is in use during the call.
	Disturbed() ([]memory.Span, error)

	// Err says why the sink is gone, or is nil. It replaces any error that a lost sink causes.
	Err() error
}

// A Store is one channel's access to a Sink. The bytes that it returns are valid until its next call.
type Store interface {
	// Put writes up to maxBatch consecutive pages, and reads them back.
	Put(page int, data []byte) (held memory.View, err error)

	// Get reads one page.
	Get(page int) ([]byte, error)

	Close()
}

// A Conn is one channel's connection. A write may only fill a buffer. Once a write
// or a flush has failed, a read must not wait for more to arrive.
type Conn interface {
	io.ReadWriter
	Flush() error

	// Format is what the two hosts have agreed on.
	Format() format.Format
}

// A gatherer is a Conn that can spare its reader some wake-ups. See stream.Conn.ExpectBulk.
type gatherer interface{ ExpectBulk(bool) }

func writeAndFlush(conn Conn, parts ...[]byte) error {
	for _, part := range parts {
		if _, err := conn.Write(part); err != nil {
			return err
		}
	}
	return conn.Flush()
}

// noLog is the DirtyLog of a source whose sender is told what to send, by Sync.
type noLog struct{}

func (noLog) Protect(memory.Span) error                                        { return nil }
func (noLog) Written(_ memory.Span, runs []memory.Span) ([]memory.Span, error) { return runs, nil }
func (noLog) Harvest(_ memory.Span, runs []memory.Span) ([]memory.Span, error) { return runs, nil }
