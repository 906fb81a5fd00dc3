package jobs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/agent/agentv1"
	"github.com/tallowmere/ferry/internal/controller/plan"
	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/trace"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// quietFor is how long a source may say nothing before it counts as out of
// touch. It speaks ten times a second.
const quietFor = 1500 * time.Millisecond

// An attempt is one move of the ledger's, as its source tells of it.
type attempt struct {
	fleet.Move
	started time.Time
	stop    context.CancelFunc // ends its two goroutines
	tell    chan struct{}      // its share has changed, or it is to be cancelled

	progress *agentv1.Progress
	granted  time.Time // when its share last rose
	advanced time.Time // when it last sent anything
	cancel   string    // why it should be given up
	untold   bool      // there is word for it, as soon as the source knows the move

	// While it crawls: since when, and what it had sent by then.
	crawling    time.Time
	crawledFrom fleet.Bytes

	// These are set only once the inventory shows all that the source had done.
	report     *trace.Report
	outOfTouch error

	// void means that its source is gone and its destination holds nothing for
	// it, though the ledger still has it open.
	void bool
}

func (a *attempt) isVoid() bool { return a != nil && a.void }

// begin makes move the task's attempt. The request starts it, or attaches to it.
func (r *Runner) begin(t *task, move fleet.Move, request *agentv1.SendRequest) {
	ctx, stop := context.WithCancel(r.term)
	now := time.Now()
	a := &attempt{Move: move, started: now, granted: now, advanced: now, stop: stop, tell: make(chan struct{}, 1)}
	t.attempt, t.From, t.To, t.Stage = a, move.From, move.To, plan.Staging
	t.origin = cmp.Or(t.origin, move.From)
	request.Vm, request.Move = t.VM.Name, move.ID
	r.moving[request.Vm] = t
	r.work.Go(func() { r.follow(ctx, t, a, request) })
	r.work.Go(func() { r.steer(ctx, t, a, request.Vm) })
}

// follow listens to the source until it has reported, attaching again whenever
// it loses touch.
func (r *Runner) follow(ctx context.Context, t *task, a *attempt, request *agentv1.SendRequest) {
	for {
		report, err := r.listen(ctx, t, a, request)
		r.update(func() {
			if t.attempt == a {
				t.Stage = plan.Handed // whatever has become of it, the links are not kept idle for it
			}
		})
		for r.fleet.Sync(ctx) != nil {
			if !wait.For(ctx, tick) {
				return
			}
		}
		r.update(func() { a.report, a.outOfTouch = report, err })
		if report != nil || !wait.For(ctx, tick) {
			return
		}
		// A source that has restarted must not start the move anew under the same id.
		request = &agentv1.SendRequest{Vm: request.Vm, Move: request.Move}
	}
}

func (r *Runner) listen(ctx context.Context, t *task, a *attempt, request *agentv1.SendRequest) (*trace.Report, error) {
	agent, err := r.fleet.Agent(a.From)
	if err != nil {
		return nil, err
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	quiet := time.AfterFunc(quietFor, hangUp)
	defer quiet.Stop()

	stream, err := agent.Send(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for first := true; stream.Receive(); first = false {
		quiet.Reset(quietFor)
		p := stream.Msg()
		if p.Stage == agentv1.Progress_STAGE_ENDED {
			report := &trace.Report{}
			if err := json.Unmarshal(p.Report, report); err != nil {
				return nil, fmt.Errorf("read its report: %w", err)
			}
			return report, nil
		}
		r.hear(t, a, p)
		if first && request.To == "" {
			wait.Wake(a.tell) // nobody knows which share it has
		}
	}
	var refusal *connect.Error
	if err = stream.Err(); request.To != "" && connect.IsWireError(err) && errors.As(err, &refusal) {
		return &trace.Report{Outcome: trace.Refused, Reason: refusal.Message()}, nil
	}
	return nil, cmp.Or(err, errors.New("it hung up"))
}

var stages = map[agentv1.Progress_Stage]plan.Stage{
	agentv1.Progress_STAGE_COLD:    plan.Cold,
	agentv1.Progress_STAGE_WAITING: plan.Waiting,
	agentv1.Progress_STAGE_HOT:     plan.Hot,
	agentv1.Progress_STAGE_HANDED:  plan.Handed,
}

// hear takes in a source's progress. Only a change of stage is worth waking the
// loop for.
func (r *Runner) hear(t *task, a *attempt, p *agentv1.Progress) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t.attempt != a {
		return
	}
	if a.untold {
		a.untold = false
		wait.Wake(a.tell)
	}
	stage := cmp.Or(stages[p.Stage], plan.Staging)
	if stage == plan.Waiting && p.Round == 0 {
		stage = plan.Ready
	}
	if stage != t.Stage {
		wait.Wake(r.wake)
	}
	if p.Sent > a.progress.GetSent() {
		a.advanced = time.Now()
		if !t.over() {
			t.set(ferryv1.Copying, "")
			t.touch()
		}
	}
	a.progress, a.outOfTouch = p, nil
	t.Stage, t.Sent, t.Left, t.stuck = stage, fleet.Bytes(p.Sent), fleet.Bytes(p.Left), time.Time{}
	r.gauge(t, time.Now())
}

// grant changes the task's share.
func (t *task) grant(share plan.Share) {
	if share.Rate > t.Share.Rate*5/4 {
		t.attempt.granted = time.Now()
	}
	t.Share = share
	if t.attempt.progress != nil {
		wait.Wake(t.attempt.tell)
	} else {
		t.attempt.untold = true
	}
}

// abandon asks the source to abort the attempt. It may be too late for that.
func (a *attempt) abandon(reason string) {
	if a.cancel == "" {
		a.cancel, a.untold = reason, true
		wait.Wake(a.tell)
	}
}

// steer tells the source the latest word on the attempt, one call at a time. It
// repeats itself now and then, since a late call, or a deposed leader's, may have
// said otherwise.
func (r *Runner) steer(ctx context.Context, t *task, a *attempt, vm string) {
	for {
		select {
		case <-a.tell:
		case <-time.After(10 * tick):
		case <-ctx.Done():
			return
		}
		r.mu.Lock()
		share, cancel, ended := t.Share, a.cancel, a.report != nil || t.attempt != a
		r.mu.Unlock()
		if !ended && r.say(ctx, a, vm, share, cancel) != nil && wait.For(ctx, tick) {
			wait.Wake(a.tell)
		}
	}
}

func (r *Runner) say(ctx context.Context, a *attempt, vm string, share plan.Share, cancel string) error {
	agent, err := r.fleet.Agent(a.From)
	if err != nil {
		return err
	}
	ctx, giveUp := context.WithTimeout(ctx, quietFor)
	defer giveUp()
	if cancel != "" {
		_, err = agent.Cancel(ctx, connect.NewRequest(&agentv1.CancelRequest{Vm: vm, Move: a.ID, Reason: cancel}))
	} else {
		_, err = agent.Grant(ctx, connect.NewRequest(&agentv1.GrantRequest{Vm: vm, Move: a.ID, Share: wireShare(share)}))
	}
	return err
}

func wireShare(s plan.Share) *agentv1.Share {
	return &agentv1.Share{Rate: float64(s.Rate), Finish: s.Finish}
}
