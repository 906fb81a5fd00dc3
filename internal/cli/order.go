package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

// orderFlags adds the flags of every verb that starts a job, and returns the
// order that they fill in.
func orderFlags(cmd *cobra.Command) *ferryv1.Order {
	order, flags := &ferryv1.Order{}, cmd.Flags()
	deadline := flags.Duration("deadline", ferryv1.DefaultDeadline, "refuse the job if it would take longer than this, and abort the moves that are unfinished by then")
	flags.BoolVar(&order.DryRun, "dry-run", false, "print the plan and every blocker, and change nothing")
	flags.BoolVar(&order.Partial, "partial", false, "move the VMs that can be moved, even if others cannot")
	flags.StringVar(&order.Id, "id", "", "a `name` for the job; repeating the command with the same name follows that job instead of starting another")
	flags.Var(rateValue((*fleet.Rate)(&order.Bandwidth)), "bandwidth", "the most bandwidth that all the moves together may use, such as 5Gbit")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *deadline <= 0 {
			return badInput(errors.New("--deadline must be longer than zero, such as 20m"))
		}
		order.Deadline = durationpb.New(*deadline)
		return nil
	}
	return order
}

// run submits an order, and follows its job to the end.
func (c *console) run(ctx context.Context, order *ferryv1.Order) error {
	if order.Id == "" && order.Drain != "" {
		if err := c.reuseJobID(ctx, order); err != nil {
			return err
		}
	}
	return c.follow(ctx, func(progress func(*ferryv1.Job)) (*ferryv1.Job, error) { return c.Run(ctx, order, progress) })
}

// reuseJobID gives an order the id of an identical job that is under way:
// typing the command again is how most people will attach.
func (c *console) reuseJobID(ctx context.Context, order *ferryv1.Order) error {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	for _, job := range list.GetJobs() {
		order.Id = job.Order.Id
		if !job.Over() && proto.Equal(order, job.Order) {
			fmt.Fprintf(c.status, "%s has already started the same drain; following job %s\n", job.User, job.Order.Id)
			return nil
		}
	}
	order.Id = ""
	return err
}

// follow shows a job's progress and then its outcome, and turns that into an
// exit code.
func (c *console) follow(ctx context.Context, watch func(progress func(*ferryv1.Job)) (*ferryv1.Job, error)) error {
	meter := show.NewMeter(c.status)
	job, err := watch(meter.Update)
	meter.Clear()
	if err != nil && job != nil {
		if ctx.Err() != nil {
			err = errors.New("interrupted")
		}
		return fmt.Errorf("%v\n  job %s continues on the controller\n  try: ferry attach %[2]s to watch it, or ferry cancel %[2]s to stop it", plain(err), job.Order.GetId())
	} else if err != nil {
		return err
	}

	if !c.json {
		show.Outcome(c.out, job)
	}
	if job.Order.At != nil && job.Outcome != ferryv1.Planned && job.Outcome != ferryv1.Refused {
		return c.followScheduledDrain(ctx, job)
	}
	result := jobResult{job: job}
	if job.Outcome == ferryv1.Drained {
		if result.powerOff, err = c.checkPowerOff(ctx, job.Order.Drain, confirmTimeout); err != nil {
			return fmt.Errorf("%s is drained, but may not be safe to power off: %v\n  try: ferry host check %[1]s", job.Order.Drain, plain(err))
		}
	}
	if err := c.print(result, result.showPowerOff); err != nil {
		return err
	}
	if result.holdsCopies() {
		return fmt.Errorf("job %s has ended, but %s is no longer empty, or holds a copy that no drain can move\n  try: follow the advice above; a new drain needs another --id", job.Order.Id, job.Order.Drain)
	}
	if slices.ContainsFunc(job.Moves, (*ferryv1.Move).Damaged) {
		return errors.New("a VM's memory was corrupted during its move; see \"The memory check failed\" in the runbook")
	}
	switch job.Outcome {
	case ferryv1.Drained, ferryv1.Committed, ferryv1.Planned, ferryv1.Prepared, ferryv1.TakenOver:
		if next := job.Next(); next != nil {
			return c.run(ctx, next)
		}
		return nil
	case ferryv1.Refused:
		return exitError{code: exitRefused}
	}
	return exitError{code: exitFailed}
}

// followScheduledDrain goes on from a preparation with --at to its drain, whose outcome is the command's.
func (c *console) followScheduledDrain(ctx context.Context, preparation *ferryv1.Job) error {
	if drain := preparation.Next(); drain != nil {
		return c.run(ctx, drain)
	}
	if err := c.print(apiJSON{preparation}, func(io.Writer) {}); err != nil {
		return err
	}
	return fmt.Errorf("job %s has not begun the drain of %s, and will not\n  try: ferry history, to see whether another job has; or ferry drain %[2]s", preparation.Order.Id, preparation.Order.Drain)
}

// A jobResult is a job that has ended and, after a drain, the answer to what
// the operator will ask next.
type jobResult struct {
	job      *ferryv1.Job
	powerOff *ferryv1.CheckPowerOffResponse
}

func (r jobResult) holdsCopies() bool {
	return slices.ContainsFunc(r.powerOff.GetBlockers(), func(b *ferryv1.Blocker) bool { return b.Kind == ferryv1.BlockedByCopy })
}

func (r jobResult) showPowerOff(w io.Writer) {
	if r.powerOff != nil {
		show.PowerOff(w, r.job.Order.Drain, r.powerOff)
	}
}

// MarshalJSON writes the job's own fields, and beside them power_off.
func (r jobResult) MarshalJSON() ([]byte, error) {
	job, err := apiJSON{r.job}.MarshalJSON()
	if err != nil || r.powerOff == nil {
		return job, err
	}
	var fields map[string]any
	if err := json.Unmarshal(job, &fields); err != nil {
		return nil, err
	}
	fields["power_off"] = apiJSON{r.powerOff}
	return json.Marshal(fields)
}
