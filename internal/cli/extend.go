package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() { verbs = append(verbs, extendCommand) }

func extendCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "extend [JOB] --by DURATION",
		Short: "Give a running drain, move or rollout a later deadline",
		Long: `Extend puts off the deadline of a job that has not ended. The job then tries the
moves that it has given up again, but not those that --partial left out at its start.
A rollout passes the time on to its running drains, and keeps to its windows.` + namingJobs,
		Example: "  ferry extend r0 --by 15m",
	}
	by := cmd.Flags().Duration("by", 0, "how much later the deadline is to be")
	cmd.MarkFlagRequired("by")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *by < time.Second || *by >= fleet.Forever {
			return badInput(errors.New("--by must be a duration of a second or more, such as 15m"))
		}
		return nil
	}
	// The request has the whole length, so it does no harm if it is repeated for a new leader.
	onRollout := func(ctx context.Context, c *console, rollout *ferryv1.Rollout) error {
		steered, err := c.SteerRollout(ctx, &ferryv1.SteerRolloutRequest{Id: rollout.Order.Id, Action: ferryv1.SteerExtend, Deadline: durationpb.New(rollout.Length() + *by)})
		if err != nil {
			return err
		}
		if rollout = steered.Rollout; rollout.Over() {
			return fmt.Errorf("rollout %s has already ended, with the outcome %s\n  try: ferry attach %[1]s", rollout.Order.Id, rollout.Stage)
		}
		return c.print(apiJSON{rollout}, func(w io.Writer) {
			fmt.Fprintf(w, "extended until %s: rollout %s\n", show.Date(rollout.Due), rollout.Order.Id)
		})
	}
	return onJobs(cmd, onRollout, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		due := job.Due.AsTime().Add(*by)
		change := &ferryv1.SteerJobRequest{Id: job.Order.Id, Deadline: durationpb.New(due.Sub(job.Opens.AsTime()))}
		steered, err := c.SteerJob(ctx, change)
		switch {
		case err != nil:
			return err
		case !steered.Job.Over() && steered.Job.Due.AsTime().Sub(steered.Job.Opens.AsTime()) < change.Deadline.AsDuration()-*by/2:
			return errors.New("the leading controller is too old to extend a job, and has changed nothing; upgrade it")
		}
		return c.showSteered(steered.Job, "extended until "+show.Date(steered.Job.Due))
	})
}
