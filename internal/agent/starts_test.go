package agent

import (
	"context"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/system/must"
)

func TestANewLeaderLearnsOfEveryStartThatTheLastHasAskedFor(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	must.Do(t, r.a.copy().Stop(t.Context()))
	r.await("the copy to have gone", func() bool { return r.a.copy() == nil })
	agent := &api{vms: r.a.mover().vms}
	start := func(ctx context.Context, term *agentv1.Term) error {
		_, err := agent.Start(ctx, connect.NewRequest(&agentv1.StartRequest{Vm: vmName, Term: term}))
		return err
	}
	first, second := &agentv1.Term{Incarnation: "a", Number: 7}, &agentv1.Term{Incarnation: "a", Number: 8}

	agent.starts.report(second)
	agent.starts.report(first) // which was delayed
	if start(t.Context(), first) == nil {
		t.Fatal("a former leader's late request has booted the VM")
	}

	var reported []string
	poll := sync.OnceFunc(func() { reported = agent.starts.report(&agentv1.Term{Incarnation: "a", Number: 9}) })
	must.Do(t, start(context.WithValue(t.Context(), beforeCall{}, poll), second))
	if !slices.Equal(reported, []string{vmName}) || len(agent.starts.report(nil)) > 0 {
		t.Errorf("the host reported %v during the start, and %v after it", reported, agent.starts.report(nil))
	}
	must.Do(t, start(t.Context(), &agentv1.Term{Incarnation: "b", Number: 1}))
}
