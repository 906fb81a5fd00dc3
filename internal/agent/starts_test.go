package agent

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestANewLeaderLearnsOfEveryStartThatTheLastHasAskedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().Stop(t.Context()))
	r.await("the copy to have gone", func() bool { return r.a.copy() == nil })
	agent := r.api()
	start := func(ctx context.Context, term *agentv1.Term) error {
		_, err := agent.Start(ctx, connect.NewRequest(&agentv1.StartRequest{Vm: vmName, Term: term}))
		return err
	}
	report := func(term *agentv1.Term) []string {
		vms, _ := agent.starts.report(agent.registration, term)
		return vms
	}
	first, second := &agentv1.Term{Incarnation: "a", Number: 7}, &agentv1.Term{Incarnation: "a", Number: 8}

	report(second)
	report(first) // which was delayed
	if start(t.Context(), first) == nil {
		t.Fatal("a former leader's late request has booted the VM")
	}

	var reported []string
	poll := sync.OnceFunc(func() { reported = report(&agentv1.Term{Incarnation: "a", Number: 9}) })
	must.Do(t, start(context.WithValue(t.Context(), beforeCall{}, poll), second))
	if !slices.Equal(reported, []string{vmName}) || len(report(nil)) > 0 {
		t.Errorf("the host reported %v during the start, and %v after it", reported, report(nil))
	}
	must.Do(t, start(t.Context(), &agentv1.Term{Incarnation: "b", Number: 1}))
}

// The store begins again while the host starts a VM for a leader that has frozen, and so cancels nothing.
func TestAHostVouchesForNoStoreThatMayHaveForgottenAStart(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().Stop(t.Context()))
	r.await("the copy to have gone", func() bool { return r.a.copy() == nil })
	agent := r.api()
	vouchesUnder := func(incarnation string) bool {
		agent.registration.under.Store(incarnation)
		_, vouched := agent.starts.report(agent.registration, nil)
		return vouched == incarnation
	}
	start := func(incarnation string, meanwhile func()) error {
		request := &agentv1.StartRequest{Vm: vmName, Term: &agentv1.Term{Incarnation: incarnation, Number: 1}}
		_, err := agent.Start(context.WithValue(t.Context(), beforeCall{}, sync.OnceFunc(meanwhile)), connect.NewRequest(request))
		return err
	}

	agent.registration.under.Store("a")
	err := start("a", func() {
		if !vouchesUnder("a") || vouchesUnder("b") {
			t.Error("the host should vouch only for the store that has the start's record")
		}
		agent.starts.underWay[0].cancelled = time.Now().Add(-cancelledStartWait)
		if !vouchesUnder("b") {
			t.Error("a start that hangs keeps its host from vouching for good")
		}
	})
	if err == nil || r.a.copy() != nil || !vouchesUnder("b") {
		t.Fatalf("the start has not been called off: %v", err)
	}

	must.Do(t, start("c", func() {
		if !vouchesUnder("c") {
			t.Error("the host doubts a leader that has only heard of the new store first")
		}
	}))
}

// The leader has given up a request, and has since deleted the VM and created another of its name.
func TestARequestThatHasBeenOvertakenStopsNoVM(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	agent := r.api()
	agent.registration.under.Store("a")
	request := func(n int64) *agentv1.Term { return &agentv1.Term{Incarnation: "a", Number: 7, Request: n} }
	stop := func(vm string, term *agentv1.Term) error {
		_, err := agent.Stop(t.Context(), connect.NewRequest(&agentv1.StopRequest{Vm: vm, Term: term}))
		return err
	}
	wantRefusal := func() {
		t.Helper()
		_, errShutDown := agent.ShutDown(t.Context(), connect.NewRequest(&agentv1.ShutDownRequest{Vm: vmName, Sequence: fleet.MaxSequence, Term: request(1)}))
		errStop := stop(vmName, request(2))
		if connect.CodeOf(errShutDown) != connect.CodeOutOfRange || connect.CodeOf(errStop) != connect.CodeOutOfRange || r.a.copy() == nil {
			t.Fatalf("the late requests have ended with %v and %v", errShutDown, errStop)
		}
	}
	must.Get(agent.Start(t.Context(), connect.NewRequest(&agentv1.StartRequest{Vm: vmName, Term: request(3)})))
	wantRefusal()
	must.Do(t, stop("another", request(1)))

	for n := range int64(2 * mostLastRequests) {
		must.Do(t, agent.starts.checkMayStop(agent.registration, fmt.Sprint("vm", n), request(4+n)))
	}
	wantRefusal()
	must.Do(t, stop(vmName, &agentv1.Term{Incarnation: "a", Number: 8, Request: 1})) // the next leader counts afresh
}

func TestAFormerLeadersLateRequestStopsNoVM(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	agent := r.api()
	wantRefusal := func(term *agentv1.Term) {
		t.Helper()
		_, errShutDown := agent.ShutDown(t.Context(), connect.NewRequest(&agentv1.ShutDownRequest{Vm: vmName, Sequence: fleet.MaxSequence, Term: term}))
		_, errStop := agent.Stop(t.Context(), connect.NewRequest(&agentv1.StopRequest{Vm: vmName, Term: term}))
		if errShutDown == nil || errStop == nil || r.a.copy() == nil {
			t.Fatalf("the late requests of the term %v have ended with %v and %v", term, errShutDown, errStop)
		}
	}
	first, second := &agentv1.Term{Incarnation: "a", Number: 7}, &agentv1.Term{Incarnation: "a", Number: 8}
	agent.registration.under.Store("a")
	must.Get(agent.Start(t.Context(), connect.NewRequest(&agentv1.StartRequest{Vm: vmName, Term: second})))
	wantRefusal(first)
	agent.registration.under.Store("b")
	wantRefusal(second)
	must.Get(agent.Stop(t.Context(), connect.NewRequest(&agentv1.StopRequest{Vm: vmName, Term: &agentv1.Term{Incarnation: "b", Number: 1}})))
}
