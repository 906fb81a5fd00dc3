package cli

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestNoCommandPutsAVMOnAHostThatLacksItsLabel(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(3, "vm create db --require licence=oracle", "labelled licence=oracle")
	r.expect(0, "host label r0 licence=oracle cpu=genoa", "cpu=genoa,licence=oracle")
	r.expect(0, "host label r0h0 licence=")
	r.expect(0, "vm create db --require licence=oracle")
	r.expect(3, "vm create big --require licence=oracle --memory 1GiB", "only the hosts that are labelled")
	for _, command := range []string{"move db", "move db --to r1h0", "drain r0h1", "vm create web --require licence=oracle --at r1h0"} {
		r.expect(3, command, "labelled licence=oracle")
	}

	r.expect(0, "host label r0h1 licence=other", "warning: db requires the label licence=oracle")
	r.expect(3, "vm reboot db", "was left running")
	r.hold("r0h1", "db", nil)
	r.expect(3, "recover db --boot", "which r0h1 lacks")
	r.expect(3, "vm start db", "labelled licence=oracle")
	r.expect(0, "host label r1 licence=oracle")
	r.expect(0, "vm start db")
	r.wantBoots("db@r0h1 db@r1h0")

	r.expect(0, "vm policy db --require cpu=genoa", "cpu=genoa,licence=oracle", "warning: db requires the label cpu=genoa")
	r.expect(0, "vm show db", "--require")
	if shown := r.expect(0, "vm policy db --require cpu= --require licence="); strings.Contains(shown, "=") {
		t.Errorf("the requirements were dropped, and the policy is\n%s", shown)
	}
}

func TestBadLabelsChangeNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	var tooMany []string
	for _, key := range strings.Split("abcdefghij", "") {
		tooMany = append(tooMany, key+"="+strings.Repeat("x", 60))
	}
	for _, labels := range []string{"gpu", "=x", "a=b=c", "a=1 a=2", "a=1,", "ok=1 é=1", strings.Join(tooMany, " ")} {
		r.expect(2, "host label r0 "+labels)
	}
	if shown := r.expect(0, "host label r0"); strings.Contains(shown, "=") {
		t.Errorf("no label was set, and the hosts have\n%s", shown)
	}
}

func TestLabelsOutlastALeaderAndTheLossOfTheirRecordButNotTheirHost(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "host label r0h0 gpu=old")
	old := must.Get(r.ledger.Document(t.Context(), "labels"))
	r.expect(0, "host label r0h0 gpu=new")
	for _, restored := range [][]byte{old, nil} {
		r.stopController()
		must.Do(t, r.ledger.PutDocument(t.Context(), "labels", restored))
		r.afterLeaderRestarts()
		r.expect(0, "host label r0h0", "gpu=new")
	}
	r.expect(0, "host remove r0h0")
	r.register(fleet.Host{Name: "r0h0", Rack: "r0", Addr: netip.MustParseAddr("10.0.0.1"), Memory: fleet.GiB, Link: fleet.Gbit})
	r.expect(3, "vm create db --require gpu=new", "labelled gpu=new")
}

// Bug 389.
func TestNoVMGetsAPolicyThatSomeAgentCouldNotRead(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.oldAgents.Store("r0h0", true)
	r.expect(0, "vm create db --at r0h0")
	r.expect(0, "vm start db") // which asks the host anew
	r.expect(3, "vm policy db --require cpu=genoa", "too old")
	r.expect(3, "vm policy db --if-stuck restart", "too old")
	r.expect(0, "vm policy db --if-stuck block")
	r.expect(0, "vm create web --at r1h0")
	r.expect(3, "vm policy web --if-stuck restart", "r0h0 is too old")
}
