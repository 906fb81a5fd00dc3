package localvm

import (
	"slices"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

func TestASpareIsInNobodysWay(t *testing.T) {
	vm := func(name string, size fleet.Bytes, tenant uint32) fleet.Spec {
		spec := fleet.Spec{Name: name, Memory: size * fleet.GiB}
		spec.VNI = tenant
		return spec
	}
	tests := []struct { // the host has 4GiB, and has had the spares old and new from A, with 2 each
		story  string
		comes  fleet.Spec
		from   string
		reuses bool
		left   []string
	}{
		{"its own VM starts from it", vm("new", 2, 1), "A", true, []string{"old"}},
		{"but not by way of another host", vm("new", 2, 1), "C", false, []string{"old"}},
		{"nor when it boots", vm("new", 2, 1), "", false, []string{"old"}},
		{"nor does another tenant's VM of that name", vm("new", 2, 2), "A", false, []string{"old"}},
		{"another VM takes the room of the oldest", vm("web", 1, 1), "A", false, []string{"new"}},
		{"or of all", vm("web", 4, 1), "", false, nil},
	}
	for _, test := range tests {
		r := newRoom(4 * fleet.GiB)
		for _, name := range []string{"old", "new"} {
			spec := vm(name, 2, 1)
			r.add(spec)
			r.addSpare(&spare{spec: spec, from: "A", memory: must.Get(hypervisor.NewMemory(spec.Memory))})
		}
		reused, err := r.reserve(t.Context(), test.comes, test.from)
		if left := r.spareNames(); err != nil || (reused != nil) != test.reuses || !slices.Equal(left, test.left) {
			t.Errorf("%s: the VM got %+v (%v), and the spares %v are left", test.story, reused, err, left)
		}
	}
}

// Bug 401. The agent clears up after a domain's aborted move just when the next is about to begin.
func TestASpareOutlastsTheClearingUpAfterItsMove(t *testing.T) {
	h, spec := &Host{room: newRoom(fleet.GiB)}, fleet.Spec{Name: "db", Memory: fleet.GiB}
	h.room.add(spec)
	h.room.addSpare(&spare{spec: spec, from: "A", memory: must.Get(hypervisor.NewMemory(spec.Memory))})
	must.Do(t, h.whileAbsent(t.Context(), spec.Name, func() error { return nil }))
	if must.Get(h.room.reserve(t.Context(), spec, "A")) == nil {
		t.Error("the next move has no spare")
	}
}

func TestASpareIsWantedOnlyWhileItsVMMayComeAgain(t *testing.T) {
	s := spare{spec: fleet.Spec{Name: "db-0"}, from: "A"}
	for story, change := range map[string]func(*handover.Record){
		"":                              func(*handover.Record) {},
		"its VM is deleted":             func(r *handover.Record) { r.Exists = false },
		"its VM has moved elsewhere":    func(r *handover.Record) { r.VM.Host = "C" },
		"its VM is moving elsewhere":    func(r *handover.Record) { r.VM.Move.To = "C" },
		"another VM has taken the name": func(r *handover.Record) { r.VM.VNI++ },
	} {
		record := handover.Record{Exists: true, VM: fleet.VM{Spec: s.spec, Host: "A", Move: fleet.Move{From: "A", To: "B", State: fleet.Aborted}}}
		change(&record)
		if wanted := s.mayBeWanted(record, "B"); wanted != (story == "") {
			t.Errorf("wanted is %v if %q", wanted, story)
		}
	}
}
