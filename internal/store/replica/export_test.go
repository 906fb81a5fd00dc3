package replica

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// LimitDatabase lowers the limit for a test that is not parallel.
func LimitDatabase(t *testing.T, size fleet.Bytes) {
	was := maxDatabase
	maxDatabase = size
	t.Cleanup(func() { maxDatabase = was })
}
