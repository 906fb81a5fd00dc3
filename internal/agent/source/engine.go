package source

import (
	"context"
	"errors"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/pages"
	"github.com/tallowmere/ferry/internal/move/stream"
)

// An engine is one way to copy a running VM into its staged copy. All else about a move is the
// same for every engine: the ledger, the grants, the handover and the redirect. Package
// destination has the other half of each.
type engine struct {
	// channels is how many connections carry the VM. An engine may open more.
	channels func(memory fleet.Bytes, path fleet.Rate) int

	// start begins a transfer, once the destination has staged a copy.
	start func(m *Outbound, channels []*stream.Conn) (transfer, error)

	// checkMemory compares a released copy with the digest of what was sent, and returns the copy's own.
	checkMemory func(m *Outbound, ctx context.Context, sent uint64) (uint64, error)
}

var engines = map[fleet.Engine]engine{
	fleet.PageEngine:   {channels: pages.Channels, start: (*Outbound).newCopier, checkMemory: (*Outbound).checkMemory},
	fleet.StreamEngine: {channels: func(fleet.Bytes, fleet.Rate) int { return 1 }, start: (*Outbound).newDomainTransfer, checkMemory: (*Outbound).checkDomainMemory},
}

// A transfer is an engine's work on one move, from the VM's first page to its last.
type transfer interface {
	// copyColdPages is the first pass over the memory.
	copyColdPages() error

	// convergeAndPause sends what the VM has written since, and the rest of it once it is paused.
	// Without an error the VM is paused; with one it runs.
	convergeAndPause() (lastPass, error)

	// restAfterLatePause comes between a pause that was called off and the next convergeAndPause.
	restAfterLatePause()

	close()
}

// A lastPass is what the handover needs to know of the pause.
type lastPass struct {
	pausedAt time.Time      // zero in a move that was adopted
	policy   fleet.Policy   // that the pause must keep to
	took     time.Duration  // to find and send the last pages
	paused   stream.Message // tells the destination what it should now hold

	// sendAgain, unless nil, has the next pass send those pages whole.
	sendAgain func(pages []uint32)

	// checked, unless nil, waits for a check of the paused memory, which runs while the destination
	// checks its own. The source must not let go unless that passes. It may be called again.
	checked func() error
}

func (l lastPass) awaitCheck() error {
	if l.checked == nil {
		return nil
	}
	return l.checked()
}

// missedWriteOr returns why a pause has failed, once its check has ended. A missed write outranks
// any other failure, because the VM must never be moved again.
func (l lastPass) missedWriteOr(failure error) error {
	if err := l.awaitCheck(); errors.Is(err, pages.ErrMissedWrite) {
		return err
	}
	return failure
}
