package agent

import (
	"strconv"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Whole agents are tested from outside, on a running fleet: see test/.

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
		ro := newRoster(4 * fleet.GiB)
		ro.seat(&resident{spec: vm("db-0", 3), now: state{gate: test.gate}})
		got := "room"
		if passing, err := ro.obstacle(test.comes, true); passing {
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
	ro := newRoster(fleet.GiB)
	old, next := fleet.Spec{Name: "old", Memory: fleet.GiB}, fleet.Spec{Name: "next", Memory: fleet.GiB}
	ro.seat(&resident{spec: old})
	freed := ro.vacate(old)
	if _, err := ro.obstacle(next, false); err == nil {
		t.Error("memory that was still being freed was given away")
	}
	go freed()
	if err := ro.reserve(t.Context(), next, false); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheLatestMovesAreRemembered(t *testing.T) {
	var moves recent[int]
	for i := range remembered + 1 {
		moves.keep(strconv.Itoa(i), i+1)
	}
	if first, second := moves.find("0"), moves.keep("1", 99); first != 0 || second != 2 {
		t.Errorf("the first move is remembered as %d, and the second as %d", first, second)
	}
}
