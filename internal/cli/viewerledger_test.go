package cli

import (
	"fmt"
	"strings"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 1063.
func TestTheStoreShowsAViewerNoRolloutsCommand(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	order := &ferryv1.RolloutOrder{Id: "patch", Racks: []string{"r1"}, Command: "ipmitool -P hunter2 power cycle"}
	must.Get(r.api(pki.Operator).SubmitRollout(ctx, &ferryv1.SubmitRolloutRequest{Order: order}))
	r.await("an event has the command", func() bool {
		events, _ := r.ledger.Documents(ctx, "events/") // or else the next try
		return strings.Contains(fmt.Sprintf("%s", events), "hunter2")
	})
	for _, document := range must.Get(r.store.Client(pki.Viewer, "dana").Documents(ctx, "")) {
		if strings.Contains(string(document.Value), "hunter2") {
			t.Errorf("a viewer reads the command in %s", document.Key)
		}
	}
}
