package jobs

import (
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 982.
func TestAStoredJobIsNotHeldToTheRulesForNewOrders(t *testing.T) {
	for order, want := range map[*ferryv1.Order]int{
		{Id: "job", Drain: "r0", Prepare: true, Dropped: []string{"r1"}}: 1,
		{Id: "job", Drain: "r0", Exclude: []string{""}}:                  1,
		{Id: "job"}: 0,
	} {
		stored := ledger.Document{Key: prefix + order.Id, Value: must.Get(proto.Marshal(&ferryv1.Job{Order: order}))}
		if got := decode([]ledger.Document{stored}); len(got) != want {
			t.Errorf("%v gives %d jobs, want %d", order, len(got), want)
		}
	}
}
