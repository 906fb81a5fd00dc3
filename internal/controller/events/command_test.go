package events

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

// These tests are of bug 971.

func TestACommandsEventNamesTheTenantOfItsVMs(t *testing.T) {
	r := newRig(t, capacity)
	vms := []fleet.VM{{Spec: fleet.Spec{Name: "db", Tenant: "shop"}}, {Spec: fleet.Spec{Name: "web-0", Group: "web", Tenant: "blog"}}}
	stop := func(err error, names ...string) {
		command := Command{Author: "ann", Method: "StopVMs", Request: &ferryv1.StopVMsRequest{Names: names}, VMs: slices.Values(vms)}
		_ = r.Record(t.Context(), command, func() (any, error) { return nil, err })
	}
	stop(nil, "db", "group/web")
	stop(errors.New("db is moving"), "db")
	stop(errors.New("db is moving"), "db", "web")
	var got []string
	for _, e := range must.Get(r.List(t.Context(), &ferryv1.ListEventsRequest{})).Events[1:] {
		got = append(got, fmt.Sprint(e.Details["tenant"], e.Subjects))
	}
	if want := []string{"blog[group/web]", "shop[db]", "shop[db]", "[web]", "[db]"}; !slices.Equal(got, want) {
		t.Errorf("the events are of %q, want %q", got, want)
	}
}

func TestAnEvacuationOrAnAuditThatLeavesWorkHasFailed(t *testing.T) {
	for response, want := range map[any]string{
		&ferryv1.EvacuateHostResponse{}:                                              Done,
		&ferryv1.EvacuateHostResponse{Left: []*ferryv1.Blocker{{Subject: "db"}}}:     Failed,
		&ferryv1.AuditRoutesResponse{Wrong: []*ferryv1.WrongRoute{{Repaired: true}}}: Done,
		&ferryv1.AuditRoutesResponse{Unanswered: []string{"r0h0"}}:                   Failed,
	} {
		if got, _ := outcomeOf(response, nil); got != want {
			t.Errorf("%T %[1]v is %s, want %s", response, got, want)
		}
	}
}

func TestAWipeHasOneEvent(t *testing.T) {
	r := newRig(t, capacity)
	must.Do(t, r.flush(t.Context()))
	r.elect() // the first leader has not heard of the wipe
	for range 2 {
		r.RecordWipe(func() bool { return true })
		must.Do(t, r.flush(t.Context()))
		r.want("", "ferry store.restore")
		r.elect()
	}
}
