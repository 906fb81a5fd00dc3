package store

import (
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/store/roster"
)

// Disks of one epoch are ranked by their logs, which says nothing if they are of two clusters.
func TestRivalFoundersNeverShareAnEpoch(t *testing.T) {
	least := time.Now().Add(time.Hour).UnixMilli() // an earlier founder's clock was ahead
	taken := map[int64]bool{}
	for place := range 5 {
		epoch := newCluster(roster.Cluster{Epoch: least}, place).Epoch
		if epoch < least || taken[epoch] {
			t.Errorf("founder %d took epoch %d; want one of its own, from %d on", place, epoch, least)
		}
		taken[epoch] = true
	}
}
