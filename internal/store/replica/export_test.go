package replica

import (
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// LimitDatabase lowers the limit, and keeps no history at it, for a test that is not parallel.
func LimitDatabase(t *testing.T, size fleet.Bytes) {
	oldSize, oldHistory := maxDatabase, historyWhenFull
	maxDatabase, historyWhenFull = size, 0
	t.Cleanup(func() { maxDatabase, historyWhenFull = oldSize, oldHistory })
}
