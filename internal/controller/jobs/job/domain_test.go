package job

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/attempt"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

func TestAPreparationOnlyHoldsRoomForADomain(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true, Keep: durationpb.New(time.Hour)})
	s.vm.Hypervisor = fleet.Libvirt
	s.expect(t, 0, "", ferryv1.Prepared)
	if s.task.To == "" || s.task.VM.Policy.MaxSlowdown != 0 {
		t.Errorf("the domain has room on %q, and is planned with a max_slowdown of %v", s.task.To, s.task.VM.Policy.MaxSlowdown)
	}
	if drain := plan.DrainOncePrepared(s.hosts, Moves(s.job.Tasks), time.Minute); drain.Bytes < s.task.Profile().NonZero-fleet.MiB {
		t.Errorf("the drain is to send %v of the domain's %v", drain.Bytes, s.task.Profile().NonZero)
	}

	drain := s.submit(&ferryv1.Order{Drain: "r0"})
	s.SetProfile(drain, s.task.Profile())
	for range 3 {
		s.turn(time.Second)
	}
	if drain.Attempt == nil {
		t.Errorf("the drain has not begun to move the domain: %s", drain.Reason)
	}
}

func TestDomainsOfASpreadGroupMoveOneAtATime(t *testing.T) {
	r := newRack(8, 1)
	var group []string
	for i := range 4 {
		name := fmt.Sprint("r0h", i, "-0")
		vm := r.vms[name]
		vm.Group = "db"
		vm.Policy.Spread = true
		if i > 0 { // one of Ferry's own must keep away from them too
			vm.Hypervisor = fleet.Libvirt
		}
		r.vms[name] = vm
		r.SetProfile(r.job.ByVM[name], precopy.Profile{Memory: vm.Memory, NonZero: vm.Memory})
		group = append(group, name)
	}
	r.drain(func(r *rack) {
		var moving []string
		for _, name := range group {
			if r.job.ByVM[name].Attempt != nil {
				moving = append(moving, name)
			}
		}
		if len(moving) > 1 {
			t.Fatalf("%v move at once", moving)
		}
	})
	if r.job.Outcome != JobDrained {
		t.Errorf("the drain ended %s", r.job.Outcome)
	}
}

func TestADomainWhoseSourceHasDiedHoldsUpNoOtherOfItsGroup(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.vm.Hypervisor, s.vm.Group, s.vm.Policy.Spread = fleet.Libvirt, "db", true
	s.turn(0)
	s.sends(fleet.Gbit, time.Second)
	move := s.task.Attempt
	other := s.job.Add(s.task.VM, "r0h1")
	other.VM.Name = "b"
	move.RecordEnd(nil, errors.New("no route to host"))

	evidence := attempt.Evidence{Record: s.vm.VM, Cutoff: s.job.Cutoff(), Due: s.job.Due, Destination: attempt.Destination{PolledAt: s.now.Add(time.Second)}}
	if move.Review(evidence, s.now); !s.mightPauseWithItsGroup(other) {
		t.Error("b may move, although a's source may only be cut off, and has yet to stage its copy")
	}
	evidence.Destination.Discarded = []string{move.ID}
	if move.Review(evidence, s.now); s.mightPauseWithItsGroup(other) {
		t.Error("b waits for a move whose copy has been discarded")
	}
}

func TestADomainIsCopiedAheadAndThrottledOnlyIfFerryCarriesItsPages(t *testing.T) {
	for _, test := range []struct{ relayed, piped bool }{{true, false}, {false, true}} {
		s := newStory(&ferryv1.Order{Drain: "r0", Prepare: true, Keep: durationpb.New(time.Hour)})
		s.vm.Hypervisor = fleet.Libvirt
		s.SetProfile(s.task, precopy.Profile{Memory: s.vm.Memory, NonZero: s.vm.Memory, Curve: []precopy.Point{{Within: time.Second}}, Relayed: test.relayed})
		for range 3 {
			s.turn(time.Second)
		}
		if (s.task.Attempt == nil) != test.piped || (s.task.VM.Policy.MaxSlowdown == 0) != test.piped || s.task.Describe().Domain.Relayed == test.piped {
			t.Errorf("%+v gave %v", test, s.task.Describe())
		}
	}
}

// Bug 402. A profile only serves forecasts: the source keeps the VM's limits without it.
func TestAVMMovesAlthoughItsHostNeverGivesAProfile(t *testing.T) {
	s := newStory(&ferryv1.Order{Drain: "r0"})
	s.task.Profiled = false
	for range 3 {
		s.turn(time.Second)
	}
	if s.task.Attempt != nil {
		t.Fatal("the move has not waited for its profile")
	}
	for range profilePatience / time.Second {
		s.turn(time.Second)
	}
	if s.task.Attempt == nil || !s.task.WholePath {
		t.Errorf("the move has not begun with its whole path: %v", s.task.Describe())
	}
}
