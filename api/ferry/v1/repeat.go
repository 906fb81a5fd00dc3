package ferryv1

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"
)

// This file compares a repeated order with the first. It goes through every field that the message has, so a
// new field is compared too. Only the other ways of saying the same thing are named here.

// Changes names the fields in which an order asks for something else than the first with its id. To leave a
// field out is no change, so that a job can be followed by its id alone.
func (o *Order) Changes(first *Order) []string {
	whole := proto.CloneOf(first)
	o.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		whole.ProtoReflect().Set(field, value)
		return true
	})
	whole.DryRun = first.DryRun // which only asks what the order would do
	whole.Exclude, whole.Prefer, whole.Avoid = union(first.Exclude, o.Exclude), union(first.Prefer, o.Prefer), union(first.Avoid, o.Avoid)
	if proto.Size(o.Policy) == 0 {
		whole.Policy = first.Policy
	}
	if o.WindowLength() == first.WindowLength() {
		whole.Deadline = first.Deadline
	}
	if first.Keep == nil && proto.Equal(o.Keep, durationpb.New(DefaultKeep)) {
		whole.Keep = nil
	}
	if first.At != nil { // a schedule copies ahead anyway, and one that has begun cannot begin sooner
		whole.Prepare, whole.Now = first.Prepare, first.Now
	}
	return changedFields(first, whole)
}

// Repeats reports whether an order asks for the same work as an earlier one, for the same reason.
func (o *RolloutOrder) Repeats(earlier *RolloutOrder) bool {
	return len(o.Changes(earlier, time.Now())) == 0
}

// Changes names the fields in which an order asks for something else than a rollout's, to which the
// controller has added the defaults and the control machines.
func (o *RolloutOrder) Changes(earlier *RolloutOrder, now time.Time) []string {
	o = proto.CloneOf(o)
	o.Id, o.ControlPlane = earlier.Id, union(earlier.ControlPlane, o.ControlPlane)
	o.Deadline, o.ReturnWithin, o.MaxFailures = cmp.Or(o.Deadline, earlier.Deadline), cmp.Or(o.ReturnWithin, earlier.ReturnWithin), cmp.Or(o.MaxFailures, earlier.MaxFailures)
	if o.AtOnce == 0 && (o.Stripe > 0 || earlier.AtOnce == 1) {
		o.AtOnce = earlier.AtOnce
	}
	if o.ExpectsReboots() == earlier.ExpectsReboots() {
		o.Reboots, o.NoReboot = earlier.Reboots, earlier.NoReboot
	}
	bothHaveCome := !o.At.AsTime().After(now) && !earlier.At.AsTime().After(now)
	if bothHaveCome || o.AtText != "" && o.AtText == earlier.AtText || proto.Equal(o.At, earlier.At) {
		o.At, o.AtText = earlier.At, earlier.AtText
	}
	return changedFields(earlier, o)
}

// union returns first, followed by the names that only more has.
func union(first, more []string) []string {
	return slices.Concat(first, slices.DeleteFunc(slices.Clone(more), func(name string) bool { return slices.Contains(first, name) }))
}

func changedFields(a, b proto.Message) (names []string) {
	x, y := a.ProtoReflect(), b.ProtoReflect()
	fields := x.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); x.Has(field) != y.Has(field) || !x.Get(field).Equal(y.Get(field)) {
			names = append(names, string(field.Name()))
		}
	}
	return names
}
