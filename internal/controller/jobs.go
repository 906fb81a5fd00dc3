package controller

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/outcome"
	"github.com/tallowmere/ferry/internal/daemon"
)

// SubmitJob starts a drain or a move, or says what it would do.
func (t *term) SubmitJob(ctx context.Context, req *ferryv1.SubmitJobRequest) (*ferryv1.SubmitJobResponse, error) {
	if req.GetOrder().GetRollout() != "" {
		return nil, outcome.Errorf(connect.CodeInvalidArgument, "only the controller sets `rollout`; leave it out")
	}
	if _, unknown := t.Jobs.Get(req.GetOrder().GetId()); unknown != nil {
		began := time.Now()
		if err := t.proof.CheckAllToMoveAreKnown(ctx, req.GetOrder().GetMove()); err != nil {
			return nil, err
		}
		// The wait for the hosts' reports must not put off the order's deadline.
		req.Waited = durationpb.New(req.Waited.AsDuration() + time.Since(began))
	}
	if order := req.GetOrder(); order != nil && !order.DryRun {
		done, err := t.KeepOff(ctx, order.Places())
		if err != nil {
			return nil, err
		}
		defer done()
	}
	if place := req.GetOrder().GetReturnTo(); place != "" {
		if err := t.CheckMayReopen(ctx, place, false); err != nil {
			return nil, err
		}
	}
	mayChangeSchedule := len(req.GetOrder().Places()) > 0 && !req.Order.DryRun && t.Jobs.HasFutureWindow()
	job, err := t.Jobs.Submit(ctx, req, daemon.Caller(ctx).Name)
	if err == nil && mayChangeSchedule && job.GetOutcome() != ferryv1.Refused {
		err = t.coverSchedules(ctx)
	}
	if err == nil && job.Scheduled() && !req.Order.DryRun {
		t.tellOfSchedules()
	}
	return &ferryv1.SubmitJobResponse{Job: job}, err
}

// Undrain ends the maintenances that hold a place, unless a rollout's command may yet act there.
func (t *term) Undrain(ctx context.Context, req *ferryv1.UndrainRequest) (*ferryv1.UndrainResponse, error) {
	done, err := t.KeepOff(ctx, []string{req.Place})
	if err != nil {
		return nil, err
	}
	defer done()
	if err := t.CheckMayReopen(ctx, req.Place, req.CommandEnded); err != nil {
		return nil, err
	}
	answer, err := t.Registry.Undrain(ctx, req)
	if err == nil && t.Jobs.HasFutureWindow() {
		err = t.coverSchedules(ctx)
	}
	return answer, err
}

// MarkHosts cordons hosts or declares them down, or takes either back, unless a rollout's command may yet reboot them.
func (t *term) MarkHosts(ctx context.Context, req *ferryv1.MarkHostsRequest) (*ferryv1.MarkHostsResponse, error) {
	if req.Cordoned != nil && !*req.Cordoned {
		if err := t.CheckMayUncordon(ctx, req.Targets); err != nil {
			return nil, err
		}
	}
	return t.Registry.MarkHosts(ctx, req)
}

// coverSchedules takes a checkpoint after a command that may have stopped a schedule, or put it off. A store
// that forgets the command is then known to have forgotten something, and its schedules stay paused.
func (t *term) coverSchedules(ctx context.Context) error {
	return t.GiveOut(ctx, func(context.Context) error { return nil })
}

// WatchJob follows a job to its end.
func (t *term) WatchJob(ctx context.Context, req *ferryv1.WatchJobRequest, stream *connect.ServerStream[ferryv1.WatchJobResponse]) error {
	if t.Term == nil {
		return notLeading(t.controller.self.Name)
	}
	return t.Jobs.Watch(ctx, req.Id, func(job *ferryv1.Job) error { return stream.Send(&ferryv1.WatchJobResponse{Job: job}) })
}

// SteerJob pauses, resumes, cancels, caps or extends a job.
func (t *term) SteerJob(ctx context.Context, req *ferryv1.SteerJobRequest) (*ferryv1.SteerJobResponse, error) {
	steer := t.Jobs.Steer
	if req.Deadline != nil {
		steer = t.Jobs.Extend
	}
	job, err := steer(ctx, req, daemon.Caller(ctx).Name)
	if err == nil && job.GetOrder().GetAt() != nil {
		err = t.coverSchedules(ctx)
	}
	return &ferryv1.SteerJobResponse{Job: job}, err
}

// GetJob returns a job as it is now.
func (t *term) GetJob(ctx context.Context, req *ferryv1.GetJobRequest) (*ferryv1.GetJobResponse, error) {
	job, err := t.Jobs.Get(req.Id)
	if unknown := new(connect.Error); errors.As(err, &unknown) && unknown.Code() == connect.CodeNotFound {
		current, err := t.Backup.Update(ctx, nil)
		if err != nil {
			return nil, err
		}
		if current.Forgot {
			unknown.Meta().Set(ferryv1.MayBeLostHeader, "true")
		}
	}
	return &ferryv1.GetJobResponse{Job: job}, err
}

// ListJobs lists jobs, newest first.
func (t *term) ListJobs(_ context.Context, req *ferryv1.ListJobsRequest) (*ferryv1.ListJobsResponse, error) {
	return &ferryv1.ListJobsResponse{Jobs: t.Jobs.List(req.Vm, int(req.Limit))}, nil
}

// ListMaintenances lists the maintenances that have not ended, oldest first.
func (t *term) ListMaintenances(context.Context, *ferryv1.ListMaintenancesRequest) (*ferryv1.ListMaintenancesResponse, error) {
	return &ferryv1.ListMaintenancesResponse{Maintenances: t.Jobs.Maintenances(), SomeMayBeLost: t.Fleet.History.StoreHasEverForgotten()}, nil
}
