package ferryv1

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// eachChange yields a copy of an order for each of its fields, in which that field has a value of its own.
func eachChange[M proto.Message](t *testing.T, order M, yield func(field string, changed M)) {
	fields := order.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		changed := proto.CloneOf(order)
		setOdd(t, changed.ProtoReflect(), fields.Get(i))
		yield(string(fields.Get(i).Name()), changed)
	}
}

func setOdd(t *testing.T, m protoreflect.Message, field protoreflect.FieldDescriptor) {
	odd := map[protoreflect.Kind]any{
		protoreflect.StringKind: "odd", protoreflect.BoolKind: true, protoreflect.Int32Kind: int32(7), protoreflect.Int64Kind: int64(7e9), protoreflect.DoubleKind: 0.7,
	}[field.Kind()]
	switch {
	case field.Message() != nil:
		setOdd(t, m.Mutable(field).Message(), field.Message().Fields().Get(0))
	case odd == nil:
		t.Fatalf("this test has no value for %s", field.FullName())
	case field.IsList():
		m.Mutable(field).List().Append(protoreflect.ValueOf(odd))
	default:
		m.Set(field, protoreflect.ValueOf(odd))
	}
}

// Bugs 2015 and 2142.
func TestARepeatIsComparedInEveryField(t *testing.T) {
	job := &Order{Id: "weekly", Drain: "r0"}
	eachChange(t, job, func(field string, repeated *Order) {
		if got := repeated.Changes(job); slices.Contains(got, field) == (field == "dry_run") {
			t.Errorf("a job's order with another %s changes %v", field, got)
		}
	})
	for _, command := range []string{"", "patch"} {
		rollout := &RolloutOrder{Id: "night", Racks: []string{"r0"}, AtOnce: 1, Command: command, Deadline: durationpb.New(time.Hour), MaxFailures: new(int32(2))}
		saysNothingNew := []string{"id", "at_text", map[string]string{"": "no_reboot", "patch": "reboots"}[command]}
		eachChange(t, rollout, func(field string, repeated *RolloutOrder) {
			if repeated.Repeats(rollout) != slices.Contains(saysNothingNew, field) {
				t.Errorf("a rollout's order with another %s repeats the first: %v", field, repeated.Repeats(rollout))
			}
		})
	}
}

func TestTheSameOrderInOtherWordsIsARepeat(t *testing.T) {
	job := &Order{Drain: "r0", Prepare: true, Exclude: []string{"r1", "r2"}, Reason: "firmware", Partial: true}
	repeated := &Order{Drain: "r0", Prepare: true, Exclude: []string{"r2"}, Keep: durationpb.New(DefaultKeep), Deadline: durationpb.New(job.WindowLength()), Policy: &Policy{}}
	if changes := repeated.Changes(job); len(changes) > 0 {
		t.Errorf("the job's repeat changes %v", changes)
	}

	now := time.Now()
	in := func(hours time.Duration) *timestamppb.Timestamp { return timestamppb.New(now.Add(hours * time.Hour)) }
	for name, c := range map[string]struct {
		first, repeated *RolloutOrder
		repeats         bool
	}{
		"the defaults":             {&RolloutOrder{AtOnce: 1, Deadline: durationpb.New(time.Hour), MaxFailures: new(int32(2))}, &RolloutOrder{}, true},
		"fewer control machines":   {&RolloutOrder{ControlPlane: []string{"r1", "192.0.2.1"}}, &RolloutOrder{ControlPlane: []string{"r1"}}, true},
		"no failure is allowed":    {&RolloutOrder{MaxFailures: new(int32(2))}, &RolloutOrder{MaxFailures: new(int32(0))}, false},
		"a smaller budget":         {&RolloutOrder{AtOnce: 2}, &RolloutOrder{}, false},
		"--at 8h, an hour later":   {&RolloutOrder{At: in(7), AtText: "8h"}, &RolloutOrder{At: in(8), AtText: "8h"}, true},
		"a later start":            {&RolloutOrder{At: in(7), AtText: "8h"}, &RolloutOrder{At: in(9), AtText: "9h"}, false},
		"no start, before its own": {&RolloutOrder{At: in(7)}, &RolloutOrder{}, false},
		"no start, after its own":  {&RolloutOrder{At: in(-1)}, &RolloutOrder{}, true},
	} {
		if got := c.repeated.Repeats(c.first); got != c.repeats {
			t.Errorf("with %s, it is a repeat: %v", name, got)
		}
	}
}
