package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

// NewJobID makes an id that is short enough to type: 40 random bits.
func NewJobID() string { return strings.ToLower(rand.Text()[:8]) }

// Run submits an order and follows its job to the end. It calls progress,
// unless that is nil, with the whole job after every change. If ctx ends the
// job goes on, and Run returns it as last seen beside the error.
func (c *Client) Run(ctx context.Context, order *ferryv1.Order, progress func(*ferryv1.Job)) (*ferryv1.Job, error) {
	order = proto.CloneOf(order)
	order.Id = cmp.Or(order.Id, NewJobID())
	f := follower{progress: progress}
	var accepted time.Time
	err := c.atLeader(ctx, func(ctx context.Context, heard func()) error {
		// A new leader nearly always has the job. It does not if the store was
		// put back to an older state, and then the job starts again here with
		// what is left of its time.
		again := proto.CloneOf(order)
		if !accepted.IsZero() {
			deadline := cmp.Or(order.Deadline.AsDuration(), ferryv1.DefaultDeadline)
			again.Deadline = durationpb.New(max(deadline-time.Since(accepted), time.Millisecond))
		}
		response, err := c.direct.SubmitJob(ctx, &ferryv1.SubmitJobRequest{Order: again})
		if err != nil {
			return err
		}
		accepted = cmp.Or(accepted, time.Now())
		if f.replace(response.Job); f.job.Over() {
			return nil
		}
		return f.watch(ctx, c.direct, order.Id, heard)
	})
	return f.job, err
}

// Attach follows a job that is already known, as Run does.
func (c *Client) Attach(ctx context.Context, id string, progress func(*ferryv1.Job)) (*ferryv1.Job, error) {
	f := follower{progress: progress}
	err := c.atLeader(ctx, func(ctx context.Context, heard func()) error {
		return f.watch(ctx, c.direct, id, heard)
	})
	return f.job, err
}

// A follower keeps a whole job up to date from messages that hold only the
// moves that changed.
type follower struct {
	job      *ferryv1.Job
	places   map[string]int // in job.Moves, by VM
	progress func(*ferryv1.Job)
}

func (f *follower) watch(ctx context.Context, api ferryv1.FerryServiceClient, id string, heard func()) error {
	stream, err := api.WatchJob(ctx, &ferryv1.WatchJobRequest{Id: id})
	if err != nil {
		return err
	}
	defer stream.Close()
	for apply := f.replace; stream.Receive(); apply = f.merge {
		heard()
		if apply(stream.Msg().Job); f.job.Over() {
			return nil
		}
	}
	return cmp.Or(stream.Err(), errors.New("the controller hung up before the job had ended"))
}

func (f *follower) replace(job *ferryv1.Job) {
	f.job, f.places = &ferryv1.Job{}, map[string]int{}
	f.merge(job)
}

func (f *follower) merge(update *ferryv1.Job) {
	if update == nil {
		return
	}
	moves := f.job.Moves
	for _, move := range update.Moves {
		if i, known := f.places[move.Vm]; known {
			moves[i] = move
		} else {
			f.places[move.Vm] = len(moves)
			moves = append(moves, move)
		}
	}
	update.Moves = moves
	f.job = update
	if f.progress != nil {
		f.progress(f.job)
	}
}
