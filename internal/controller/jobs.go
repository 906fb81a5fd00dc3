package controller

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/daemon"
)

// SubmitJob starts a drain or a move, or says what it would do.
func (c *Controller) SubmitJob(ctx context.Context, req *ferryv1.SubmitJobRequest) (*ferryv1.SubmitJobResponse, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	if _, unknown := t.jobs.Get(req.GetOrder().GetId()); unknown != nil {
		began := time.Now()
		if err := c.checkAllToMoveAreKnown(ctx, req.GetOrder().GetMove()); err != nil {
			return nil, err
		}
		// The wait for the hosts' reports must not put off the order's deadline.
		req.Waited = durationpb.New(req.Waited.AsDuration() + time.Since(began))
	}
	job, err := t.jobs.Submit(ctx, req, daemon.Caller(ctx).Name)
	return &ferryv1.SubmitJobResponse{Job: job}, err
}

// WatchJob follows a job to its end.
func (c *Controller) WatchJob(ctx context.Context, req *ferryv1.WatchJobRequest, stream *connect.ServerStream[ferryv1.WatchJobResponse]) error {
	t, err := c.leading()
	if err != nil {
		return err
	}
	return t.jobs.Watch(ctx, req.Id, func(job *ferryv1.Job) error { return stream.Send(&ferryv1.WatchJobResponse{Job: job}) })
}

// SteerJob pauses, resumes, cancels or caps a job.
func (c *Controller) SteerJob(ctx context.Context, req *ferryv1.SteerJobRequest) (*ferryv1.SteerJobResponse, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	job, err := t.jobs.Steer(ctx, req, daemon.Caller(ctx).Name)
	return &ferryv1.SteerJobResponse{Job: job}, err
}

// GetJob returns a job as it is now.
func (c *Controller) GetJob(ctx context.Context, req *ferryv1.GetJobRequest) (*ferryv1.GetJobResponse, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	job, err := t.jobs.Get(req.Id)
	if unknown := new(connect.Error); errors.As(err, &unknown) && unknown.Code() == connect.CodeNotFound {
		current, err := c.backup.Update(ctx, nil)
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
func (c *Controller) ListJobs(_ context.Context, req *ferryv1.ListJobsRequest) (*ferryv1.ListJobsResponse, error) {
	t, err := c.leading()
	if err != nil {
		return nil, err
	}
	return &ferryv1.ListJobsResponse{Jobs: t.jobs.List(req.Vm, int(req.Limit))}, nil
}
