package rollouts

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/leader"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/controller/rollouts/rollout"
	"github.com/tallowmere/ferry/internal/controller/spent"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// SubmitRollout starts a rollout, or says what it would do.
func (r *Roller) SubmitRollout(ctx context.Context, req *ferryv1.SubmitRolloutRequest) (*ferryv1.SubmitRolloutResponse, error) {
	if err := rollout.CheckOrder(req.Order); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if r.find(req.Order.Id) == nil {
		if err := r.checkIsUnspent(ctx, req.Order.Id, connect.CodeAlreadyExists); err != nil {
			return nil, err
		}
		draft, err := r.plan(ctx, req.Order)
		if err == nil && !draft.Over() {
			err = r.start(ctx, draft)
		}
		if err != nil {
			return nil, err
		}
		if r.find(req.Order.Id) == nil {
			return &ferryv1.SubmitRolloutResponse{Rollout: r.describe(draft.Rollout)}, nil
		}
	}
	known := r.find(req.Order.Id)
	if known.Over() && r.now().Sub(known.Ended.AsTime()) > repeatableFor {
		return nil, outcome.Errorf(connect.CodeAlreadyExists, "rollout %s ended at %s; choose another id for a new one, or see `ferry attach %[1]s`", req.Order.Id, known.Ended.AsTime().Format(time.RFC3339))
	}
	if changes := req.Order.Changes(known.Order, time.Now()); len(changes) > 0 {
		return nil, outcome.Errorf(connect.CodeAlreadyExists, "rollout %s already exists with a different order (this one differs in %s)\n"+
			"  try: ferry attach %[1]s to follow it as it is; or ferry cancel %[1]s, and give this order with another --id", req.Order.Id, strings.Join(changes, ", "))
	}
	return &ferryv1.SubmitRolloutResponse{Rollout: r.describe(known)}, nil
}

// checkIsUnspent is for an id that no record has.
func (r *Roller) checkIsUnspent(ctx context.Context, id string, code connect.Code) error {
	isSpent, err := spent.Has(ctx, r.Ledger, spent.Rollout, id)
	if isSpent {
		return outcome.Errorf(code, "rollout %s has ended, and has since left the history; choose another id for a new one", id)
	}
	return err
}

// plan returns a rollout that nobody else can see yet.
func (r *Roller) plan(ctx context.Context, order *ferryv1.RolloutOrder) (draft *rollout.State, err error) {
	if _, err := r.Jobs.Get(order.Id); err == nil || len(r.Fleet.Hosts(order.Id)) > 0 {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "%q is the name of a job, a rack or a host, so commands could not tell which is meant; choose another --id", order.Id)
	}
	order = proto.CloneOf(order)
	machines, err := r.Ledger.Machines(ctx)
	if err != nil {
		return nil, err
	}
	addrs, racks := slices.Clone(r.controlPlane), map[netip.Addr]string{}
	for _, m := range machines {
		if racks[m.Addr] = cmp.Or(m.Rack, racks[m.Addr]); m.Role == pki.Controller && !m.IsRetired(time.Now()) {
			addrs = append(addrs, m.Addr)
		}
	}
	for _, addr := range addrs {
		if !slices.Contains(order.ControlPlane, addr.String()) {
			order.ControlPlane = append(order.ControlPlane, addr.String())
		}
	}
	user, now := daemon.Caller(ctx).Name, r.now()
	r.Fleet.Poller.AskUnasked(ctx)
	var view *rollout.View
	err = r.with(ctx, func() (err error) {
		view = r.view()
		view.ControlRacks = racks
		if draft, err = rollout.New(order, user, view, now); err != nil {
			return connect.NewError(connect.CodeInvalidArgument, err)
		}
		r.refuseIfBusy(draft)
		return checkFits(draft.Rollout)
	})
	if err != nil || draft.Over() {
		return draft, err
	}
	try := func(orders []*ferryv1.Order) []*ferryv1.Job {
		jobs := make([]*ferryv1.Job, len(orders))
		_ = leader.ForEach(orders, func(i int, order *ferryv1.Order) error {
			if jobs[i] = new(ferryv1.Job); ctx.Err() == nil {
				jobs[i] = r.submit(ctx, order, user)
			}
			return nil
		})
		return jobs
	}
	if draft.Plan(view, now, try); order.DryRun {
		draft.CompareOrders(order, view, now, try)
	}
	return draft, cmp.Or(ctx.Err(), r.Ctx.Err())
}

// checkFits refuses a rollout whose record could outgrow the store, once every rack and host has a reason.
func checkFits(draft *ferryv1.Rollout) error {
	size, advice := leftoversBytes, "split it into several orders"
	if draft.Order.Stripe > 0 {
		size, advice = size+int(rollout.MostAddedParts-draft.AddedParts)*rackBytes, "raise --stripe, or "+advice
	}
	for _, rack := range draft.Racks {
		size += rackBytes + hostBytes*len(rack.Hosts)
	}
	if size > ledger.MaxDocumentBytes {
		return outcome.Errorf(connect.CodeInvalidArgument, "the order concerns more racks and hosts than one rollout's record can hold; %s", advice)
	}
	return nil
}

// refuseIfBusy needs the turn.
func (r *Roller) refuseIfBusy(draft *rollout.State) {
	if s := r.current; s != nil && !s.Over() {
		draft.Refuse(&ferryv1.Blocker{
			Kind: "busy", Reason: fmt.Sprintf("rollout %s of %s is under way, and two rollouts would not share one budget", s.Order.Id, s.User),
			Cure: fmt.Sprintf("ferry attach %s, or ferry cancel %[1]s", s.Order.Id),
		}, r.now())
	}
}

// start stores a draft, unless another call has begun a rollout meanwhile.
func (r *Roller) start(ctx context.Context, draft *rollout.State) error {
	return r.change(ctx, func() error {
		if r.refuseIfBusy(draft); !draft.Over() && r.find(draft.Order.Id) == nil {
			r.current = draft
		}
		return nil
	})
}

// change is with for what an operator asks. It takes a checkpoint, so that a store which forgets the
// change is known to have forgotten something.
func (r *Roller) change(ctx context.Context, use func() error) error {
	defer wait.Wake(r.changed)
	return r.GiveOut(ctx, func(context.Context) error { return r.with(ctx, use) })
}

// GetRollout returns a rollout as the ledger has it. It renews only an operator's claims.
func (r *Roller) GetRollout(ctx context.Context, req *ferryv1.GetRolloutRequest) (*ferryv1.GetRolloutResponse, error) {
	record := r.find(req.Id)
	if daemon.Caller(ctx).Role == pki.Operator {
		r.renew(record, req.Claims)
	}
	if record == nil {
		return nil, notFound(req.Id)
	}
	return &ferryv1.GetRolloutResponse{Rollout: r.describe(record)}, nil
}

func notFound(id string) error {
	return outcome.Errorf(connect.CodeNotFound, "no rollout is named %q; see `ferry status`", id)
}

// ListRollouts lists the rollouts that are kept, newest first.
func (r *Roller) ListRollouts(context.Context, *ferryv1.ListRolloutsRequest) (*ferryv1.ListRolloutsResponse, error) {
	return &ferryv1.ListRolloutsResponse{Rollouts: r.Rollouts()}, nil
}

// Rollouts is what ListRollouts lists.
func (r *Roller) Rollouts() (list []*ferryv1.Rollout) {
	for _, record := range r.all() {
		record = r.describe(record)
		for _, rack := range record.Racks {
			rack.Hosts = slices.DeleteFunc(rack.Hosts, func(h *ferryv1.RolloutHost) bool { return h.LeftOut == "" })
		}
		list = append(list, record)
	}
	return list
}

// SteerRollout pauses, resumes, extends or cancels a rollout.
func (r *Roller) SteerRollout(ctx context.Context, req *ferryv1.SteerRolloutRequest) (*ferryv1.SteerRolloutResponse, error) {
	if !slices.Contains([]string{ferryv1.SteerPause, ferryv1.SteerResume, ferryv1.SteerRetry, ferryv1.SteerExtend, ferryv1.SteerCancel, ferryv1.SteerAcknowledge}, req.Action) {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "the action must be pause, resume, retry, extend, cancel or acknowledge, and not %q", req.Action)
	}
	r.Fleet.Poller.AskUnasked(ctx) // a resume after a restore goes by the hosts' reports
	err := r.change(ctx, func() error {
		switch {
		case !r.isCurrent(req.Id):
		case req.Action != ferryv1.SteerExtend:
			r.current.Steer(req.Action, daemon.Caller(ctx).Name, r.view(), r.now())
		default:
			if err := r.current.Extend(req.Deadline.AsDuration(), r.now()); err != nil {
				return connect.NewError(connect.CodeFailedPrecondition, err)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	steered, err := r.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: req.Id})
	return &ferryv1.SteerRolloutResponse{Rollout: steered.GetRollout()}, err
}

// isCurrent needs the turn.
func (r *Roller) isCurrent(id string) bool { return r.current != nil && r.current.Order.Id == id }

// RestoreRollout takes a caller's copy of a rollout, if the store has begun again and has an older one or none.
func (r *Roller) RestoreRollout(ctx context.Context, req *ferryv1.RestoreRolloutRequest) (*ferryv1.RestoreRolloutResponse, error) {
	saved := &ferryv1.Rollout{}
	if err := proto.Unmarshal(req.Record, saved); err != nil || saved.Order.GetId() != req.Id {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "that is not the record of rollout %q", req.Id)
	}
	isFromBefore := saved.Incarnation != r.Fleet.Incarnation()
	record, err := rollout.PutBack(shifted(saved, saved.ClockAhead.AsDuration()))
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if checkFits(record) != nil || len(req.Record) > ledger.MaxDocumentBytes-leftoversBytes {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "the record of rollout %q is too large", req.Id)
	}
	if r.find(req.Id) == nil {
		if err := r.checkIsUnspent(ctx, req.Id, connect.CodeFailedPrecondition); err != nil { // at which a terminal gives up
			return nil, err
		}
	}
	err = r.change(ctx, func() error {
		known := r.find(req.Id)
		if isFromBefore && known == nil && r.current != nil {
			r.current.EndIfEarlierThan(record, r.Fleet.Incarnation(), r.now())
			if err := r.save(); err != nil {
				return err
			}
		}
		isIdle := r.current == nil || r.current.Over()
		isOutdated := r.isCurrent(req.Id) && !isIdle && known.Incarnation != r.Fleet.Incarnation() && known.Revision < saved.Revision
		if isFromBefore && (isOutdated || known == nil && isIdle) {
			r.current = rollout.Resume(record, r.now())
			r.current.Step(r.view(), r.now()) // which pauses it
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	restored, err := r.GetRollout(ctx, &ferryv1.GetRolloutRequest{Id: req.Id})
	return &ferryv1.RestoreRolloutResponse{Rollout: restored.GetRollout()}, err
}
