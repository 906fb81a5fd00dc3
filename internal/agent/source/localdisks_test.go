package source

import (
	"errors"
	"io"
	"sync"
	"testing"

	"github.com/tallowmere/ferry/internal/move/pages"
)

func TestAFailedFlushDoesNotPassForAMissedWrite(t *testing.T) {
	runs := false
	last := lastPass{checked: sync.OnceValue(func() error {
		if runs {
			return pages.ErrMissedWrite
		}
		return nil
	})}
	err := last.missedWriteOr(last.abandon(io.ErrClosedPipe, func() error { runs = true; return nil }))
	if !runs || !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("the VM runs: %v; the move ended with %v", runs, err)
	}
}
