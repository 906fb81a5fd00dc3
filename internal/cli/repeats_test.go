package cli

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// Bug 2014.
func TestARolloutThatHasLeftTheHistoryNeverBeginsAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	api := r.api(pki.Operator)
	find := func(id string) *ferryv1.Rollout {
		return must.Get(api.GetRollout(r.Context(), &ferryv1.GetRolloutRequest{Id: id})).Rollout
	}
	var seen *ferryv1.Rollout // by a terminal that has been asleep since
	for n := range 11 {
		id := fmt.Sprint("night", n)
		if r.expect(0, "rollout r1 --at 1h --detach --id "+id); n == 0 {
			seen = find(id)
		}
		r.expect(0, "cancel "+id)
		r.await(id+" has ended", func() bool { return find(id).Over() })
	}
	r.expect(exitBadInput, "rollout r1 --at 1h --detach --id night0", "has since left the history")
	seen.Incarnation = "earlier"
	if got, err := api.RestoreRollout(r.Context(), &ferryv1.RestoreRolloutRequest{Id: "night0", Record: must.Get(proto.Marshal(seen))}); err == nil {
		t.Errorf("the rollout has been put back: %v", got)
	}
}

// Bugs 2015 and 2142.
func TestARepeatThatChangesAFlagIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	const rollout, drain = "rollout r1 --id night --at 8h --detach", "drain r0h1 --id dimm --reason bad --detach"
	for _, line := range []string{rollout, rollout, drain, drain} {
		r.expect(0, line)
	}
	for flag, field := range map[string]string{
		"--control-plane r0": "control_plane", "--deadline 1h": "deadline", "--max-failures 0": "max_failures", "--return-within 1h": "return_within",
	} {
		r.expect(exitBadInput, rollout+" "+flag, "differs in "+field)
	}
	r.expect(exitBadInput, strings.Replace(rollout, "8h", "9h", 1), "differs in at")
	r.expect(exitBadInput, strings.Replace(drain, "bad", "worse", 1), "differs in reason")
}

// Bug 2039.
func TestARebootWithItsSequenceIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	request := &ferryv1.StopVMsRequest{Names: []string{"db"}, ToStartAgain: true, Sequences: map[string]uint32{"db": r.record("db").Sequence}}
	for range 2 {
		must.Get(r.api(pki.Operator).StopVMs(r.Context(), request))
		r.wantBoots("db@r0h0 db@r0h0")
	}
	r.expect(0, "vm reboot db")
	r.wantBoots("db@r0h0 db@r0h0 db@r0h0")
}
