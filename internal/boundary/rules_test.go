package boundary

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	declared "buf.build/gen/go/bufbuild/protovalidate/protocolbuffers/go/buf/validate"
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/ledger/ledgerv1"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki/enroll/enrollv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestEveryFieldThatAHostFillsInHasARule(t *testing.T) {
	sent := map[protoreflect.FileDescriptor]func(protoreflect.MethodDescriptor) protoreflect.MessageDescriptor{
		agentv1.File_internal_agent_agentv1_agent_proto:         protoreflect.MethodDescriptor.Output,
		ledgerv1.File_internal_ledger_ledgerv1_ledger_proto:     protoreflect.MethodDescriptor.Input,
		enrollv1.File_internal_pki_enroll_enrollv1_enroll_proto: protoreflect.MethodDescriptor.Input,
	}
	for file, messageOf := range sent {
		methods := file.Services().Get(0).Methods()
		for i := range methods.Len() {
			wantRules(t, messageOf(methods.Get(i)))
		}
	}
}

func wantRules(t *testing.T, message protoreflect.MessageDescriptor) {
	if message.ParentFile().Package() == "google.protobuf" {
		return
	}
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		rules := proto.GetExtension(field.Options(), declared.E_Field).(*declared.FieldRules)
		switch {
		case field.IsList() && !rules.GetRepeated().HasMaxItems(), field.IsMap() && !rules.GetMap().HasMaxPairs():
			t.Errorf("%s needs a rule that bounds its length", field.FullName())
		case field.IsList():
			wantBound(t, field, rules.GetRepeated().GetItems())
		case field.IsMap():
			wantBound(t, field.MapKey(), rules.GetMap().GetKeys())
			wantBound(t, field.MapValue(), rules.GetMap().GetValues())
		default:
			wantBound(t, field, rules)
		}
	}
}

func wantBound(t *testing.T, field protoreflect.FieldDescriptor, rules *declared.FieldRules) {
	var bounded bool
	switch text := rules.GetString(); field.Kind() {
	case protoreflect.MessageKind:
		wantRules(t, field.Message())
		return
	case protoreflect.BoolKind:
		return
	case protoreflect.StringKind:
		bounded = text.HasMaxBytes() || text.HasMaxLen() || text.GetIpv4() || len(text.GetIn()) > 0 || strings.HasSuffix(text.GetPattern(), "}$")
	case protoreflect.BytesKind:
		bounded = rules.GetBytes().HasMaxLen() || rules.GetBytes().HasLen()
	case protoreflect.DoubleKind:
		bounded = rules.GetDouble().HasGreaterThan() && rules.GetDouble().HasLessThan()
	case protoreflect.Int64Kind:
		bounded = rules.GetInt64().HasGreaterThan() && rules.GetInt64().HasLessThan()
	case protoreflect.EnumKind:
		bounded = rules.GetEnum().GetDefinedOnly()
	default:
		bounded = rules.HasType()
	}
	if !bounded {
		t.Errorf("%s needs a (buf.validate.field) rule that bounds it, at both ends if it is a number; see its neighbours", field.FullName())
	}
}

func TestEveryTypeInAReportHasARule(t *testing.T) {
	var fill func(reflect.Value)
	fill = func(value reflect.Value) {
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 1, 1))
			fill(value.Index(0))
		} else if value.Kind() == reflect.Pointer {
			value.Set(reflect.New(value.Type().Elem()))
			fill(value.Elem())
		} else if value.Kind() == reflect.Struct && value.Type() != reflect.TypeFor[time.Time]() {
			for _, part := range value.Fields() {
				fill(part)
			}
		}
	}
	report := reflect.ValueOf(new(trace.Report)).Elem()
	fill(report)
	must.Do(t, checkValue("report", report))
}

func ended(report trace.Report) *agentv1.Progress {
	return &agentv1.Progress{Report: must.Get(json.Marshal(report))}
}

func profileOf(vm string, bursts *agentv1.Bursts) *agentv1.ProfileResponse {
	return &agentv1.ProfileResponse{Profiles: map[string]*agentv1.Profile{vm: {Memory: 1 << 30, Bursts: bursts}}}
}

func TestWhichAnswersAreRefused(t *testing.T) {
	profile, admit := &agentv1.ProfileRequest{Vms: []string{"own"}}, &agentv1.AdmitRequest{Vms: []string{"own"}}
	tests := []struct {
		request, answer any
		want            string // in the error; empty if the answer is honest
	}{
		{nil, &agentv1.StatusResponse{TenantIn: 1e9}, ""},
		{nil, &agentv1.StatusResponse{TenantIn: math.NaN()}, "tenant_in"},
		{nil, &agentv1.StatusResponse{TenantIn: math.Inf(1)}, "tenant_in"},
		{nil, &agentv1.StatusResponse{TenantOut: -1e9}, "tenant_out"},
		{nil, &agentv1.StatusResponse{Copies: []*agentv1.Copy{{Vm: "db; reboot", Gate: "running"}}}, "copies[0].vm"},
		{nil, &agentv1.NextHopsResponse{Addrs: []string{"::1"}}, "addrs"},
		{profile, profileOf("own", nil), ""},
		{profile, profileOf("own", &agentv1.Bursts{PhaseNs: math.MaxInt64}), "phase_ns"},
		{profile, profileOf("theirs", nil), "not asked about"},
		{admit, &agentv1.AdmitResponse{Obstacles: map[string]string{"theirs": "no"}}, "not asked about"},
		{nil, ended(trace.Report{Outcome: trace.Moved, Rounds: make([]trace.Round, 100)}), ""},
		{nil, ended(trace.Report{Outcome: trace.Moved, Rounds: make([]trace.Round, 1000)}), "report.Rounds"},
		{nil, ended(trace.Report{Outcome: trace.Moved, Rounds: make([]trace.Round, 85_000)}), "report"},
		{nil, ended(trace.Report{Outcome: trace.Moved, Took: math.MinInt64}), "report.Took"},
		{nil, ended(trace.Report{Outcome: "queued"}), "not an outcome"},
	}
	for i, test := range tests {
		if err := CheckAnswer(test.request, test.answer); (err == nil) != (test.want == "") || !strings.Contains(fmt.Sprint(err), test.want) {
			t.Errorf("answer %d gave %v, want %q", i, err, test.want)
		}
	}
}

func TestARefusalIsLoggedWithTheHostsNameButNotWithoutEnd(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	refusalLogs.Clear()

	const calls = 200
	agent := dial(t, liar{copies: []*agentv1.Copy{{}}})
	for range calls {
		if _, err := agent.Status(t.Context(), connect.NewRequest(&agentv1.StatusRequest{})); err == nil || connect.IsWireError(err) {
			t.Fatalf("the answer gave %v, which should count as no answer", err)
		}
	}
	if lines := strings.Count(log.String(), "host=liar"); lines == 0 || lines > calls/2 {
		t.Errorf("%d refusals left %d lines:\n%s", calls, lines, &log)
	}
}

func TestACallerGetsNoMoreThanItsQuota(t *testing.T) {
	served := 0
	handler := Quota{AtOnce: 1, PerSecond: 1e-6, Burst: 3}.Limit(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { served++ }))
	for range 10 {
		handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", "/", nil))
	}
	if served != 3 {
		t.Errorf("%d calls were served", served)
	}
}

// BenchmarkStatus is what a controller does 500 times a second.
func BenchmarkStatus(b *testing.B) {
	status := &agentv1.StatusResponse{Incarnation: "ABCDEFGHIJKLMNOPQRSTUVWXYZ", Packets: map[string]uint64{}}
	for i := range 30 {
		status.Copies = append(status.Copies, &agentv1.Copy{Vm: fmt.Sprint("web-", i), Gate: "running", Sequence: 7, Move: status.Incarnation, Memory: 1 << 34})
		status.Packets[fmt.Sprint("counter", i%20)] = 1
	}
	for b.Loop() {
		must.Do(b, CheckAnswer(nil, status))
	}
}
