package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/system/wait"
)

// NewJobID makes an id that is short enough to type: 40 random bits.
func NewJobID() string { return strings.ToLower(rand.Text()[:8]) }

type givenKey struct{}

// GivenAt makes an order's deadline count from an earlier time than the call that submits it. It is
// for a caller whose other calls come first, and may have to wait for a leader.
func GivenAt(ctx context.Context, at time.Time) context.Context {
	return context.WithValue(ctx, givenKey{}, at)
}

func whenGiven(ctx context.Context) time.Time {
	if at, found := ctx.Value(givenKey{}).(time.Time); found {
		return at
	}
	return time.Now()
}

type windowKey struct{}

// AwaitLeaderUntil has calls wait that long for a leader, provided that some controller answers.
func AwaitLeaderUntil(ctx context.Context, until time.Time) context.Context {
	return context.WithValue(ctx, windowKey{}, until)
}

// WithinWindow is AwaitLeaderUntil the order's deadline. A dry run or a schedule can be given again instead.
func WithinWindow(ctx context.Context, order *ferryv1.Order) context.Context {
	if order.DryRun || order.At != nil {
		return ctx
	}
	return AwaitLeaderUntil(ctx, whenGiven(ctx).Add(order.WindowLength()))
}

// Run submits an order and follows its job until that has an outcome. Its deadline counts from
// this call, however long a controller takes to answer. It calls progress,
// unless that is nil, with the whole job after every change. If ctx ends the
// job goes on, and Run returns it as last seen beside the error.
func (c *Client) Run(ctx context.Context, order *ferryv1.Order, progress func(*ferryv1.Job)) (*ferryv1.Job, error) {
	order = proto.CloneOf(order)
	order.Id = cmp.Or(order.Id, NewJobID())
	f := follower{progress: progress, until: (*ferryv1.Job).Answered}
	given, accepted := whenGiven(ctx), false
	submitter := &submitter{client: c, order: order, given: given}
	err := c.atLeader(WithinWindow(ctx, order), func(ctx context.Context, heard func(*ferryv1.Job)) (err error) {
		var job *ferryv1.Job
		if accepted {
			job, err = c.resubmit(ctx, order, given)
		} else {
			job, err = submitter.try(ctx)
		}
		if err != nil {
			return err
		}
		accepted = true
		heard(job)
		f.replace(job)
		if f.job.Answered() {
			return nil
		}
		return f.watch(ctx, c.direct, order.Id, heard)
	})
	if errors.Is(err, ErrJobLost) {
		return nil, err
	}
	if !accepted {
		err = submitter.qualify(err)
	}
	return f.job, err
}

// Submit returns an order's job as soon as that is accepted or refused.
func (c *Client) Submit(ctx context.Context, order *ferryv1.Order) (job *ferryv1.Job, err error) {
	order = proto.CloneOf(order)
	order.Id = cmp.Or(order.Id, NewJobID())
	submitter := &submitter{client: c, order: order, given: whenGiven(ctx)}
	err = c.atLeader(WithinWindow(ctx, order), func(ctx context.Context, _ func(*ferryv1.Job)) (err error) {
		job, err = submitter.try(ctx)
		return err
	})
	return job, submitter.qualify(err)
}

// A submitter makes each try at submitting one order.
type submitter struct {
	client  *Client
	order   *ferryv1.Order
	given   time.Time
	inDoubt bool // a try has got no answer, and may have begun the job
}

// try counts the order as accepted if an earlier try got no answer, and the store may have lost its
// job since: VMs may have moved.
func (s *submitter) try(ctx context.Context) (*ferryv1.Job, error) {
	if s.inDoubt && s.order.At == nil {
		_, err := s.client.direct.GetJob(ctx, &ferryv1.GetJobRequest{Id: s.order.Id})
		if !answered(err) {
			return nil, err
		}
		if unknown := new(connect.Error); errors.As(err, &unknown) && unknown.Meta().Get(ferryv1.MayBeLostHeader) != "" {
			return s.client.resubmit(ctx, s.order, s.given)
		}
	}
	job, err := s.client.submit(ctx, s.order, s.given)
	s.inDoubt = s.inDoubt || mayHaveActed(err) && !s.order.DryRun
	return job, err
}

// qualify is for the error with which the tries have ended.
func (s *submitter) qualify(err error) error {
	if s.inDoubt && !answered(err) {
		return &UnansweredError{Err: err, Job: s.order.Id}
	}
	return err
}

func (c *Client) submit(ctx context.Context, order *ferryv1.Order, given time.Time) (*ferryv1.Job, error) {
	response, err := c.direct.SubmitJob(ctx, &ferryv1.SubmitJobRequest{Order: order, Waited: durationpb.New(time.Since(given))})
	return response.GetJob(), err
}

// ErrJobLost means that the store has forgotten a job while it was being followed. Run returns it
// only if the job cannot safely be submitted again.
var ErrJobLost = errors.New("the store was restored, and has lost this job; some VMs may have moved\n  try: check `ferry vm list`, and give the order again")

// resubmit finds a job at a new leader, which nearly always has it. It does not
// if the store was put back to an older state. Then the job starts again with
// what is left of its time, once the hosts have said where its VMs are. It is
// never refused, since that would say that nothing was changed. A schedule does not
// start again: the store may also have lost its cancellation.
func (c *Client) resubmit(ctx context.Context, order *ferryv1.Order, given time.Time) (*ferryv1.Job, error) {
	if known, err := c.direct.GetJob(ctx, &ferryv1.GetJobRequest{Id: order.Id}); connect.CodeOf(err) != connect.CodeNotFound {
		return known.GetJob(), err
	}
	if order.At != nil {
		return nil, ErrJobLost
	}
	due := given.Add(order.WindowLength())
	for began := time.Now(); ; wait.For(ctx, leaderPollInterval) {
		job, err := c.submit(ctx, order, given)
		if code := connect.CodeOf(err); job.GetOutcome() != ferryv1.Refused && code != connect.CodeNotFound && code != connect.CodeFailedPrecondition {
			return job, err
		}
		if time.Now().After(due) || time.Since(began) > hostsReportTimeout {
			return nil, ErrJobLost
		}
	}
}

// Attach follows a job that is already known, as Run does.
func (c *Client) Attach(ctx context.Context, id string, progress func(*ferryv1.Job)) (*ferryv1.Job, error) {
	job, err := c.follow(ctx, id, follower{progress: progress, until: (*ferryv1.Job).Answered})
	if job != nil && connect.CodeOf(err) == connect.CodeNotFound {
		return nil, ErrJobLost
	}
	return job, err
}

// AwaitEnd returns a job once it has ended. A preparation ends when it holds no more copies.
func (c *Client) AwaitEnd(ctx context.Context, id string) (*ferryv1.Job, error) {
	return c.follow(ctx, id, follower{until: (*ferryv1.Job).Over})
}

func (c *Client) follow(ctx context.Context, id string, f follower) (*ferryv1.Job, error) {
	err := c.atLeader(ctx, func(ctx context.Context, heard func(*ferryv1.Job)) error {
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
	until    func(*ferryv1.Job) bool
}

func (f *follower) watch(ctx context.Context, api ferryv1.FerryServiceClient, id string, heard func(*ferryv1.Job)) error {
	stream, err := api.WatchJob(ctx, &ferryv1.WatchJobRequest{Id: id})
	if err != nil {
		return err
	}
	defer stream.Close()
	for apply := f.replace; stream.Receive(); apply = f.merge {
		heard(stream.Msg().Job)
		apply(stream.Msg().Job)
		if f.until(f.job) {
			return nil
		}
	}
	return cmp.Or(stream.Err(), errors.New("the controller closed the connection before the job had ended"))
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
