package localvm

import (
	"context"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/system/must"
	"github.com/tallowmere/ferry/internal/vm/hypervisor"
)

func TestNoCopyIsStagedIntoMemoryThatTheHostLacks(t *testing.T) {
	r := newRoom(fleet.GiB << 10)
	r.available = func() fleet.Bytes { return 3*fleet.GiB + keptFree }
	stage := func(vm string, holds, inUse fleet.Bytes) error {
		must.Get(r.reserve(t.Context(), fleet.Spec{Name: vm, Memory: 64 * fleet.GiB}, "source"))
		return r.expect(t.Context(), vm, holds*fleet.GiB, inUse*fleet.GiB)
	}
	must.Do(t, stage("large, and touched little", 0, 2))
	if err := stage("beside it", 0, 2); err == nil || !strings.Contains(err.Error(), "really has only 1GiB") {
		t.Errorf("memory that another staged copy will take was given away: %v", err)
	}
	must.Do(t, stage("from an agent that does not say", 0, 0))

	r.occupy(&Copy{spec: fleet.Spec{Name: "large, and touched little"}, state: State{Gate: fleet.Running}})
	must.Do(t, stage("on its own spare", 7, 10))
}

func TestASpareGivesWayToACopyThatLacksMemory(t *testing.T) {
	r := newRoom(fleet.GiB << 10)
	r.addSpare(&spare{spec: fleet.Spec{Name: "old", Memory: fleet.MiB}, memory: must.Get(hypervisor.NewMemory(fleet.MiB))})
	r.available = func() fleet.Bytes {
		if len(r.spares) > 0 || r.freeing > 0 {
			return 0
		}
		return fleet.GiB + keptFree
	}
	must.Get(r.reserve(t.Context(), fleet.Spec{Name: "db", Memory: fleet.GiB}, "source"))
	must.Do(t, r.expect(t.Context(), "db", 0, fleet.GiB))
}

type wholeRoutes struct{ Routes }

func (wholeRoutes) AwaitWhole(context.Context) error { return nil }

func TestAHostThatOffersMoreThanItHasRefusesAMove(t *testing.T) {
	const vast = fleet.GiB << 20
	h := NewHost(t.Context(), Config{Self: fleet.Host{Name: "B", Memory: vast}, Routes: wholeRoutes{}})
	_, _, err := h.Stage(t.Context(), fleet.Spec{Name: "db", Memory: vast}, vast, handover.Label{Move: fleet.Move{From: "A"}})
	if err == nil || !strings.Contains(err.Error(), "really has only") || h.room.used != 0 {
		t.Errorf("staging gave %v, and keeps %v", err, h.room.used)
	}
}

// A domainHolder has taken so much memory, besides any reserved huge pages.
type domainHolder struct {
	holder
	ordinary fleet.Bytes
}

func (d domainHolder) OrdinaryMemory() fleet.Bytes { return d.ordinary }

// A host for such domains has set nearly all its memory aside for them, and the kernel calls none of that available.
func TestADomainOnHugePagesNeedsLittleOtherMemory(t *testing.T) {
	const ofQEMU = 80 * fleet.MiB
	c := &Copy{holder: domainHolder{ordinary: ofQEMU}}
	if needs := c.InUse(64 * fleet.GiB); needs != ofQEMU {
		t.Errorf("it is said to need %v", needs)
	}
}

func TestWhatHasArrivedOfADomainIsNotCountedTwice(t *testing.T) {
	r := newRoom(fleet.GiB << 10)
	available := 100*fleet.GiB + keptFree
	r.available = func() fleet.Bytes { return available }
	stage := func(vm string, inUse fleet.Bytes) error {
		must.Get(r.reserve(t.Context(), fleet.Spec{Name: vm, Memory: inUse}, "source"))
		return r.expect(t.Context(), vm, 0, inUse)
	}
	must.Do(t, stage("first", 40*fleet.GiB))
	available -= 30 * fleet.GiB
	r.occupy(&Copy{spec: fleet.Spec{Name: "first"}, holder: domainHolder{ordinary: 30 * fleet.GiB}, state: State{Gate: fleet.Staged}})
	must.Do(t, stage("second", 60*fleet.GiB))
	if stage("third", fleet.GiB) == nil {
		t.Error("memory that the first two will take was given away")
	}
}
