package agent

import (
	"context"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/agent/source"
	"github.com/tallowmere/ferry/internal/boundary"
	"github.com/tallowmere/ferry/internal/move/control"
	"github.com/tallowmere/ferry/internal/move/handover"
	"github.com/tallowmere/ferry/internal/move/precopy"
	"github.com/tallowmere/ferry/internal/move/stream"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/must"
)

// callAsStranger opens a link to B from a host that has no part in any move.
func (r *rig) callAsStranger(purpose stream.Purpose) *stream.Link {
	stranger := must.Get(r.authority.Identity(pki.Host, "C"))
	link := stream.NewLink(r.t.Context(), func(ctx context.Context) (*stream.Conn, error) {
		return stream.Dial(ctx, stranger, r.b.self, stream.Hello{Purpose: purpose, VM: vmName, Move: "invented"})
	})
	link.SetPatient(true)
	return link
}

func TestAStrangerCannotFillAnAgentsMemory(t *testing.T) {
	r := newRig(t)
	link := r.callAsStranger(stream.Ask)
	link.Send(stream.Message{Word: handover.Paused, Devices: make([]byte, 1<<20)})
	if answer, answered := <-link.In; answered {
		t.Errorf("the agent read a stranger's device state, and said %q", answer.Word)
	}

	var links []*stream.Link
	for answered := true; answered; {
		link := r.callAsStranger(stream.Ask)
		link.Send(stream.Message{Word: handover.Released})
		_, answered = <-link.In
		if links = append(links, link); len(links) > 300 {
			t.Fatalf("a stranger holds %d links", len(links))
		}
	}
	if report := r.report(r.send()); report.Outcome != trace.Moved {
		t.Errorf("another host's move ended with %+v", report)
	}
}

func TestAStrangerCannotSpendAnAgentsCallsToTheStore(t *testing.T) {
	r := newRig(t)
	began := time.Now()
	reads := 0
	for range 250 {
		link := r.callAsStranger(stream.Offer)
		if answer := <-link.In; strings.Contains(answer.Reason, "the ledger has no open move") {
			reads++
		}
		link.Close()
	}
	if allowed := 130 + int(time.Since(began).Seconds()); reads > allowed {
		t.Errorf("a stranger had the agent read the ledger %d times, and may do so %d times", reads, allowed)
	}
	if report := r.report(r.send()); report.Outcome != trace.Moved {
		t.Errorf("another host's move ended with %+v", report)
	}
}

// A source passes its VM's rhythm on to the destination, and a destination's reason to the
// source. Neither may make a controller refuse the honest host's answer.
func TestAHostCannotMakeItsPeerSeemToLie(t *testing.T) {
	honest := precopy.Bursts{For: time.Second, Quiet: time.Second, Rate: 1e9, Reach: 1 << 30}
	for field := range reflect.TypeOf(honest).Fields() {
		for _, lie := range []int64{-1, math.MaxInt64 / 2} {
			bursts := honest
			reflect.ValueOf(&bursts).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(lie).Convert(field.Type))
			profile := agentv1.ProfileOf(precopy.Profile{Memory: testVM.Memory, Bursts: bursts})
			answer := &agentv1.ProfileResponse{Profiles: map[string]*agentv1.Profile{vmName: profile}}
			if err := boundary.CheckAnswer(&agentv1.ProfileRequest{Vms: []string{vmName}}, answer); err != nil {
				t.Errorf("with %d as the rhythm's %s: %v", lie, field.Name, err)
			}
		}
	}

	reason := strings.Repeat("<", 16_000) // JSON needs six bytes for each
	ended := source.Progress{Stage: control.Ended, Report: &trace.Report{Outcome: trace.Refused, Reason: reason}}
	if err := boundary.CheckAnswer(nil, describeProgress(ended)); err != nil {
		t.Errorf("with a long reason: %.200v", err)
	}
}
