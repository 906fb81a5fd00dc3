package boundary

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"pgregory.net/rapid"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/must"
)

var (
	oddIntegers = []int64{0, 1, 4096, 3e8, 1e9, 1e10, 1 << 36, 1 << 46, 86400e9, 1 << 52, -1, math.MinInt64, math.MaxInt64}
	oddFloats   = []float64{0, 1e-300, 0.01, 1, 1e6, 1e9, 1e13, -1e9, 1e300, math.Inf(1), math.NaN()}
)

// lie sets every number of a message, and of the messages in it, to an odd value. It keeps each
// value that the boundary lets through, so a field that is added later is tried too.
func lie(t *rapid.T, message protoreflect.Message, passes func() bool) {
	for i := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(i)
		var odd any
		switch kind := field.Kind(); {
		case field.IsMap():
		case kind == protoreflect.MessageKind && field.IsList():
			for j := range message.Get(field).List().Len() {
				lie(t, message.Get(field).List().Get(j).Message(), passes)
			}
		case kind == protoreflect.MessageKind:
			lie(t, message.Mutable(field).Message(), passes)
		case kind == protoreflect.Int64Kind:
			odd = rapid.SampledFrom(oddIntegers).Draw(t, string(field.Name()))
		case kind == protoreflect.Int32Kind:
			odd = int32(rapid.SampledFrom(oddIntegers).Draw(t, string(field.Name())))
		case kind == protoreflect.DoubleKind:
			odd = rapid.SampledFrom(oddFloats).Draw(t, string(field.Name()))
		}
		if honest := message.Get(field); odd != nil {
			if message.Set(field, protoreflect.ValueOf(odd)); !passes() {
				message.Set(field, honest)
			}
		}
	}
}

// TestNoLieThatPassesStopsAnotherHostsDrain has a host lie about its traffic and about the
// VMs that it is sending. If the planner hangs, the test times out.
func TestNoLieThatPassesStopsAnotherHostsDrain(t *testing.T) { rapid.Check(t, planBesideALiar) }

func FuzzPlanBesideALiar(f *testing.F) { f.Fuzz(rapid.MakeFuzz(planBesideALiar)) }

func planBesideALiar(t *rapid.T) {
	hosts := plan.Fleet{}
	for i, name := range []string{"liar", "its-destination", "source", "destination"} {
		hosts[name] = &plan.Host{Host: fleet.Host{Name: name, Rack: fmt.Sprint("r", i), Memory: fleet.TiB, Link: 10 * fleet.Gbit, Uplink: 40 * fleet.Gbit}}
	}
	status := &agentv1.StatusResponse{}
	lie(t, status.ProtoReflect(), func() bool { return CheckAnswer(nil, status) == nil })
	hosts["liar"].In = fleet.Rate(status.TenantIn)
	hosts["liar"].Out = fleet.Rate(status.TenantOut)

	honest := precopy.Profile{Memory: fleet.GiB, NonZero: fleet.GiB, Curve: []precopy.Point{{Within: 1e7, Written: 4096}, {Within: 1e8, Written: 8192}, {Within: 2e8, Written: 8192}}}
	newMove := func(job *plan.Job, name, from, to string, profile precopy.Profile) *plan.Transfer {
		m := &plan.Transfer{Job: job, From: from, Within: to, VM: fleet.Spec{Name: name, Memory: fleet.GiB, Policy: fleet.DefaultPolicy}}
		m.SetProfile(profile)
		return m
	}
	var lies []*plan.Transfer
	liarsJob := &plan.Job{Deadline: time.Hour}
	for _, name := range []string{"a", "b", "c"} {
		answer := &agentv1.ProfileResponse{Profiles: map[string]*agentv1.Profile{name: agentv1.ProfileOf(honest)}}
		lie(t, answer.Profiles[name].ProtoReflect(), func() bool { return CheckAnswer(&agentv1.ProfileRequest{Vms: []string{name}}, answer) == nil })
		lies = append(lies, newMove(liarsJob, name, "liar", "its-destination", answer.Profiles[name].Precopy()))
	}
	if verdict := plan.Admit(hosts, nil, lies); verdict.Estimate < 0 || verdict.Bytes < 0 {
		t.Fatalf("the liar's own job is estimated as %+v", verdict)
	}
	for _, m := range lies {
		progress := &agentv1.Progress{}
		lie(t, progress.ProtoReflect(), func() bool { return CheckAnswer(nil, progress) == nil })
		if m.To != "" && rapid.Bool().Draw(t, "begun") {
			m.Stage = plan.Copying
			m.Sent = fleet.Bytes(progress.Sent)
			m.Left = fleet.Bytes(progress.Left)
		}
	}

	drain := newMove(&plan.Job{Deadline: time.Minute}, "db", "source", "destination", honest)
	if verdict := plan.Admit(hosts, lies, []*plan.Transfer{drain}); len(verdict.Blockers) > 0 || verdict.Estimate <= 0 || verdict.Estimate > 10*time.Second {
		t.Fatalf("another host's drain got %+v", verdict)
	}
}

// FuzzReport checks that a report which passes can be recorded, and is small.
func FuzzReport(f *testing.F) {
	f.Add(ended(trace.Report{Outcome: trace.Aborted, Reason: "no", Started: time.Unix(1e9, 0), Rounds: []trace.Round{{Sent: 1, Took: 1}}}).Report)
	f.Fuzz(func(t *testing.T, text []byte) {
		message := &agentv1.Progress{Report: text}
		if len(text) == 0 || CheckAnswer(nil, message) != nil {
			return
		}
		var report trace.Report
		must.Do(t, json.Unmarshal(message.Report, &report))
		recorded := must.Get(proto.Marshal(ferryv1.AttemptOf(fleet.Move{}, report)))
		if len(recorded) > 16<<10 || strings.ContainsFunc(report.Reason, unicode.IsControl) {
			t.Errorf("%d bytes would be recorded, with the reason %q", len(recorded), report.Reason)
		}
	})
}
