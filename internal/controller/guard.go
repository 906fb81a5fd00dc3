package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/inventory"
	"github.com/tallowmere/ferry/internal/controller/recovery"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

// guard stands before every call but the one stream, which only reads. It lets
// viewers only read, and gives a call that was cut short by an election the
// error that makes a client ask again.
func (c *Controller) guard(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !onlyReads(request) {
			if err := daemon.Require(ctx, pki.Operator); err != nil {
				return nil, err
			}
		}
		t := c.term.Load()
		changed := &changes{repeated: request.Header().Get(ferryv1.RepeatedHeader) != ""}
		response, err := next(changed.track(ctx), request)
		deposed := t != nil && t.ctx.Err() != nil || errors.Is(err, ledger.ErrDeposed)
		if err != nil && (deposed || errors.Is(err, ledger.ErrUnavailable)) {
			err = connect.NewError(connect.CodeUnavailable, err)
		}
		if again := new(connect.Error); errors.As(err, &again) && again.Code() == connect.CodeUnavailable {
			again = connect.NewError(connect.CodeUnavailable, errors.New(again.Message()))
			if surely, perhaps := changed.subjects(); len(surely)+len(perhaps) == 0 {
				again.Meta().Set(ferryv1.UnchangedHeader, "true")
			}
			return nil, again
		}
		return response, err
	}
}

// onlyReads goes by what the API declares, so a new call is closed to viewers
// until it says that it has no side effects.
func onlyReads(request connect.AnyRequest) bool {
	submit, _ := request.Any().(*ferryv1.SubmitJobRequest)
	return request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects || submit.GetOrder().GetDryRun()
}

// begin starts the work of a call, with the inventory showing every write made
// before it. The context that it returns ends with the call or with the term,
// and fences writes to the ledger.
func (c *Controller) begin(call context.Context) (context.Context, *term, error) {
	t, err := c.leading()
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(t.detach(call))
	context.AfterFunc(call, cancel)
	return ctx, t, c.fleet.Sync(ctx)
}

// detach returns a context for work that must go on if the caller gives up. It ends with the term.
func (t *term) detach(call context.Context) context.Context { return changesOf(call).track(t.ctx) }

// giveOut calls write, which gives out a name, an address or a device. The caller holds the lock
// that keeps other calls from finding the same thing free.
//
// A write that is given up may still land, after the lock has been let go. So the caller cannot
// interrupt it, and if its outcome stays unknown the term ends, which fences it.
func (c *Controller) giveOut(call context.Context, write func(context.Context) error) error {
	t, err := c.leading()
	if err := cmp.Or(call.Err(), err); err != nil {
		return err
	}
	ctx := t.detach(call)
	errWrite := write(ctx)
	errCount := c.fleet.Sync(ctx) // so that the checkpoint counts as covering the write
	if errCount == nil {
		errCount = c.checkpoints().Take(ctx, (*recovery.State).Raise)
	}
	if errors.Is(errWrite, ledger.ErrUnavailable) || errCount != nil {
		t.resign()
	}
	return cmp.Or(errWrite, errCount)
}

func errorf(code connect.Code, format string, args ...any) error {
	return connect.NewError(code, fmt.Errorf(format, args...))
}

// fromAgent passes on an agent's error. Its code would mislead: the caller's
// request was sound, and this controller is available.
func fromAgent(doing, host string, err error) error {
	var answer *connect.Error
	switch {
	case !connect.IsWireError(err) && connect.CodeOf(err) == connect.CodeFailedPrecondition, errors.Is(err, errRecordChanged):
		return err // the controller's own
	case !connect.IsWireError(err) || !errors.As(err, &answer):
		return errorf(connect.CodeAborted, "%s: the agent of %s does not answer: %v\n  try: %s; then repeat this command", doing, host, err, inventory.Revive(host))
	case answer.Code() == connect.CodeFailedPrecondition || answer.Code() == connect.CodeUnavailable:
		return errorf(answer.Code(), "%s on %s: %s", doing, host, answer.Message())
	}
	return errorf(connect.CodeAborted, "%s on %s: %s", doing, host, answer.Message())
}
