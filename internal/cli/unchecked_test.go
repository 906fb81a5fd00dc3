package cli

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/pki"
)

func TestAnOrderWithAMalformedDurationIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	api := r.api(pki.Operator)
	for _, d := range []*durationpb.Duration{{Seconds: 4, Nanos: 2e9}, {Seconds: 4, Nanos: -5}} {
		for _, order := range []*ferryv1.Order{
			{Drain: "r0h1", Deadline: d},
			{Drain: "r0h1", Prepare: true, Keep: d},
			{Move: []string{"db"}, Reason: "urgent", Policy: &ferryv1.Policy{MaxSilence: d}},
		} {
			if _, err := api.SubmitJob(t.Context(), &ferryv1.SubmitJobRequest{Order: order}); connect.CodeOf(err) != connect.CodeInvalidArgument {
				t.Errorf("the order %v gives %v", order, err)
			}
		}
	}
	r.expect(0, "history --json")
}

func TestAnAdoptionThatFailsIsNotRecordedAsDone(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r1h0")
	r.unmanaged.Store("r0h0", []*agentv1.UnmanagedDomain{{Name: "db", Uuid: firstUUID}})
	r.expect(exitFailed, "vm adopt db --at r0h0", "db was not adopted")
	r.expect(0, "events vm.adopt", "[failed]", "adopted 0 of 1")
}

func TestAnEmptyFlagIsBadInput(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.expect(0, "vm create db --at r0h0")
	for _, line := range []string{
		"move db --dry-run --to=", "vm create x --tenant=", "vm create y --disk=", "vm virtual-ip db --revoke=",
		"drain r0h0 --dry-run --exclude r0h1 --exclude=", "vm list --tenant=",
	} {
		r.expect(exitBadInput, line, "unset shell variable")
	}
	r.expect(0, "events --after=")
	r.expect(0, "cordon r0h1 --reason=")
}

func TestAThirdPartysNamesAreChecked(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	for _, names := range []string{"f\x1b[2Jrr", "a/b", "frr --rack r0h0", "frr --rack frr", "frr --rack r\x1b"} {
		r.expect(exitBadInput, "host add --addr 10.0.9.9 "+names)
	}
	r.expect(0, "host add frr --addr 10.0.9.9 --rack r0")
}
