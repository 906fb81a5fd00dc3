package controller

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/daemon"
	"github.com/tallowmere/ferry/internal/ledger"
	"github.com/tallowmere/ferry/internal/pki"
)

// guard stands before every call but the one stream, which only reads. It lets
// viewers only read, and gives a call that was cut short by an election the
// error that makes a client ask again.
func (t *term) guard(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !onlyReads(request) {
			if err := daemon.Require(ctx, pki.Operator); err != nil {
				return nil, err
			}
		}
		changed := &outcome.Changes{Repeated: request.Header().Get(ferryv1.RepeatedHeader) != ""}
		var response connect.AnyResponse
		err := notLeading(t.controller.self.Name)
		if t.Term != nil || request.Spec().Procedure == ferryv1.FerryServiceGetLeaderProcedure {
			response, err = next(changed.Track(ctx), request)
		}
		deposed := t.Term != nil && t.Ctx.Err() != nil || errors.Is(err, ledger.ErrDeposed)
		if err != nil && (deposed || errors.Is(err, ledger.ErrUnavailable)) {
			err = connect.NewError(connect.CodeUnavailable, err)
		}
		if again := new(connect.Error); errors.As(err, &again) && again.Code() == connect.CodeUnavailable {
			again = connect.NewError(connect.CodeUnavailable, errors.New(again.Message()))
			if surely, perhaps := changed.Subjects(); len(surely)+len(perhaps) == 0 {
				again.Meta().Set(ferryv1.UnchangedHeader, "true")
			}
			return nil, again
		}
		return response, err
	}
}

// actOnce keeps a call that arrives late, or twice, from changing anything. Calls that only read
// tell their clients the term's clock.
func (t *term) actOnce(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if !onlyReads(request) && !pollsConsole(request) {
			return t.gate.Pass(ctx, request, next)
		}
		arrived := t.gate.Now()
		response, err := next(ctx, request)
		if err == nil {
			arrived.AddTo(response.Header())
		}
		return response, err
	}
}

func pollsConsole(request connect.AnyRequest) bool {
	console, _ := request.Any().(*ferryv1.UseConsoleRequest)
	return console.GetAfter() != nil && len(console.Input) == 0
}

// onlyReads goes by what the API declares, so a new call is closed to viewers
// until it says that it has no side effects.
func onlyReads(request connect.AnyRequest) bool {
	submit, _ := request.Any().(*ferryv1.SubmitJobRequest)
	rollout, _ := request.Any().(*ferryv1.SubmitRolloutRequest)
	return request.Spec().IdempotencyLevel == connect.IdempotencyNoSideEffects || submit.GetOrder().GetDryRun() || rollout.GetOrder().GetDryRun()
}

// jobCalls are answered by the jobs and the events, which need no word from the store.
var jobCalls = []string{
	ferryv1.FerryServiceGetLeaderProcedure, ferryv1.FerryServiceListEventsProcedure, ferryv1.FerryServiceListMaintenancesProcedure,
	ferryv1.FerryServiceSubmitJobProcedure, ferryv1.FerryServiceSteerJobProcedure, ferryv1.FerryServiceGetJobProcedure, ferryv1.FerryServiceListJobsProcedure,
	ferryv1.FerryServiceGetRolloutProcedure, ferryv1.FerryServiceListRolloutsProcedure,
}

// begin starts the work of every other call, with the inventory showing every write made before
// it. The call's context then ends with the term too, and fences writes to the ledger.
func (t *term) begin(next connect.UnaryFunc) connect.UnaryFunc {
	return func(call context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if slices.Contains(jobCalls, request.Spec().Procedure) {
			return next(call, request)
		}
		ctx, cancel := context.WithCancel(daemon.WithCaller(t.Detach(call), daemon.CallerGrant(call)))
		context.AfterFunc(call, cancel)
		if err := t.Fleet.Sync(ctx); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}
