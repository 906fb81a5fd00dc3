package localvm

import (
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

func TestWhoIsGivenRoom(t *testing.T) {
	vm := func(name string, size fleet.Bytes) fleet.Spec {
		group, _, _ := strings.Cut(name, "-")
		return fleet.Spec{Name: name, Group: group, Memory: size * fleet.GiB, Policy: fleet.Policy{Spread: group == "db"}}
	}
	tests := []struct { // the host has 4GiB, and holds db-0 with 3 of them
		story string
		gate  fleet.Gate
		comes fleet.Spec
		want  string
	}{
		{"a host may be filled exactly", fleet.Running, vm("web-0", 1), "room"},
		{"but no further", fleet.Running, vm("web-0", 2), "refused"},
		{"unless a copy is on its way out", fleet.Released, vm("web-0", 2), "wait"},
		{"a VM that comes straight back waits for its old copy", fleet.Released, vm("db-0", 1), "wait"},
		{"a spread group is kept apart", fleet.Running, vm("db-1", 1), "refused"},
		{"except from a copy that has been let go", fleet.Released, vm("db-1", 1), "room"},
	}
	for _, test := range tests {
		r := newRoom(4 * fleet.GiB)
		r.occupy(&Copy{spec: vm("db-0", 3), state: State{Gate: test.gate}})
		got := "room"
		if temporary, err := r.obstacle(test.comes, test.comes.Memory, true); temporary {
			got = "wait"
		} else if err != nil {
			got = "refused"
		}
		if got != test.want {
			t.Errorf("%s: %s, want %s", test.story, got, test.want)
		}
	}
}

func TestMemoryCountsUntilItIsFreed(t *testing.T) {
	r := newRoom(fleet.GiB)
	old, next := fleet.Spec{Name: "old", Memory: fleet.GiB}, fleet.Spec{Name: "next", Memory: fleet.GiB}
	r.occupy(&Copy{spec: old})
	freed := r.vacate(old)
	if _, err := r.obstacle(next, next.Memory, false); err == nil {
		t.Error("memory that was still being freed was given away")
	}
	go freed()
	if _, err := r.reserve(t.Context(), next, ""); err != nil {
		t.Error(err)
	}
}
