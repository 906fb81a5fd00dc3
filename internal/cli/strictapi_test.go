package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/dynamicpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 524.
func TestAnOrderWithAnUnknownFieldChangesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	operator := r.rawCaller(pki.Operator)
	for _, encoding := range []string{"application/json", "application/json; charset=utf-8"} {
		for field, want := range map[string]string{"dry-run": "invalid_argument", "dry_run": `"job"`, "dryRun": `"job"`} {
			order := strings.NewReader(fmt.Sprintf(`{"order": {"drain": "r0", %q: true}}`, field))
			response := must.Get(operator.http.Post(operator.url+ferryv1.FerryServiceSubmitJobProcedure, encoding, order))
			if answer := string(must.Get(io.ReadAll(response.Body))); !strings.Contains(answer, want) {
				t.Errorf("an order with %q gets %s", field, answer)
			}
			response.Body.Close()
		}
	}

	later := protowire.AppendVarint(protowire.AppendTag(nil, 9999, protowire.VarintType), 1)
	order, list := &ferryv1.Order{Drain: "r0"}, &ferryv1.ListHostsRequest{}
	order.ProtoReflect().SetUnknown(later)
	list.ProtoReflect().SetUnknown(later)
	if _, answer, err := operator.call(t.Context(), apiMethods.ByName("SubmitJob"), &ferryv1.SubmitJobRequest{Order: order}); !strings.Contains(answer, "field 9999 of Order") {
		t.Errorf("a later release's order gets %q, %v", answer, err)
	}
	if status, answer, err := operator.call(t.Context(), apiMethods.ByName("ListHosts"), list); status != http.StatusOK {
		t.Errorf("a later release cannot read: %q, %v", answer, err)
	}
	r.expectNot(0, "host list", "cordoned")
}

// Bug 534.
func TestNoCallOfAViewerChangesAnything(t *testing.T) {
	t.Parallel()
	r, random := newRig(t), rand.New(rand.NewPCG(*apiSeed, 0))
	r.expect(0, "vm create db --count 2 --memory 16MiB --tenant acme --at r0h0")
	r.expect(0, "drain r1 --at 8h --detach --id new1")
	state := func() string {
		ctx, operator := t.Context(), r.api(pki.Operator)
		var orders []string
		for _, job := range must.Get(operator.ListJobs(ctx, &ferryv1.ListJobsRequest{})).Jobs {
			orders = append(orders, fmt.Sprint(job.Order, job.Outcome))
		}
		return fmt.Sprint(orders, must.Get(operator.ListRollouts(ctx, &ferryv1.ListRolloutsRequest{})), string(must.Get(json.Marshal([]any{
			must.Get(r.ledger.VMs(ctx)), must.Get(r.ledger.Hosts(ctx)), must.Get(r.ledger.Networks(ctx)), must.Get(r.ledger.Revocations(ctx)),
		}))))
	}
	before, viewer := state(), r.rawCaller(pki.Viewer)
	for range 3 * *apiCalls {
		for i := range apiMethods.Len() {
			request := dynamicpb.NewMessage(apiMethods.Get(i).Input())
			fill(random, request, oneOf(random, 0.15, 0.3, 0.8))
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond) // it may ask to wait
			_, _, _ = viewer.call(ctx, apiMethods.Get(i), request)                // only its effect counts
			cancel()
		}
	}
	if after := state(); after != before {
		t.Errorf("a viewer has changed\n%s\ninto\n%s", before, after)
	}
}

// Bug 675.
func TestAViewerCannotReadARolloutsCommand(t *testing.T) {
	t.Parallel()
	r, ctx := newRig(t), t.Context()
	order := &ferryv1.RolloutOrder{Id: "patch", Racks: []string{"r1"}, Command: "ipmitool -P hunter2 power cycle"}
	must.Get(r.api(pki.Operator).SubmitRollout(ctx, &ferryv1.SubmitRolloutRequest{Order: order}))
	for _, role := range []pki.Role{pki.Viewer, pki.Operator} {
		api := r.api(role)
		for _, answer := range []any{
			must.Get(api.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: "patch"})),
			must.Get(api.ListRollouts(ctx, &ferryv1.ListRolloutsRequest{})),
			must.Get(api.ListEvents(ctx, &ferryv1.ListEventsRequest{})),
		} {
			if strings.Contains(fmt.Sprint(answer), "hunter2") != (role == pki.Operator) {
				t.Errorf("%s gets %v", role, answer)
			}
		}
	}
}
