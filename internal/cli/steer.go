package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() {
	verbs = append(verbs, attachCommand, pauseCommand, resumeCommand, capCommand, cancelCommand)
}

const namingJobs = `

A job is named by its id, or by what it drains or moves. If only one is under
way, it need not be named.`

func attachCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "attach [JOB]",
		Short: "Follow a drain or a move that is under way",
		Long:  "Attach shows a job's progress, and ends as the command that started it would have." + namingJobs,
	}
	return onJob(cmd, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		return c.follow(ctx, func(progress func(*ferryv1.Job)) (*ferryv1.Job, error) { return c.Attach(ctx, job.Order.Id, progress) })
	})
}

func pauseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pause [JOB]",
		Short: "Have a job begin no more moves for now",
		Long:  "Pause lets the moves that are copying finish, and begins no more. No VM is\npaused by it. The job's deadline stands still until it is resumed." + namingJobs,
	}
	return onJob(cmd, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		return c.steer(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Paused: new(true)}, "paused")
	})
}

func resumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume [JOB]", Short: "Let a paused job go on", Long: "Resume lets a paused job begin moves again." + namingJobs}
	return onJob(cmd, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		return c.steer(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Paused: new(false)}, "resumed")
	})
}

func capCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cap [JOB] --bandwidth RATE",
		Short:   "Change how much bandwidth a job may use",
		Long:    "Cap limits all the moves of a job together. Its deadline and its VMs' policies\nstill hold, so a VM that no longer fits them stays where it is." + namingJobs,
		Example: "  ferry cap r0 --bandwidth 5Gbit",
	}
	var rate fleet.Rate
	cmd.Flags().Var(rateValue(&rate), "bandwidth", "the cap, such as 5Gbit; 0 lifts it")
	cmd.MarkFlagRequired("bandwidth")
	return onJob(cmd, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		done := "capped at " + rate.Bits()
		if rate == 0 {
			done = "uncapped"
		}
		return c.steer(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Bandwidth: new(float64(rate))}, done)
	})
}

func cancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cancel [JOB]",
		Short: "Stop a job, leaving every VM running",
		Long: `Cancel aborts the moves that are copying, and waits for the job to end. VMs that
have moved stay where they are. A drain's cordon stays too: "ferry undrain" lifts
it, and with --return brings the VMs back.` + namingJobs,
	}
	return onJob(cmd, func(ctx context.Context, c *console, job *ferryv1.Job) error {
		if _, err := c.SteerJob(ctx, &ferryv1.SteerJobRequest{Id: job.Order.Id, Cancel: true}); err != nil {
			return err
		}
		job, err := c.Attach(ctx, job.Order.Id, nil)
		if err != nil {
			return err
		}
		return c.print(apiJSON{job}, func(w io.Writer) { show.Outcome(w, job) })
	})
}

func (c *console) steer(ctx context.Context, change *ferryv1.SteerJobRequest, done string) error {
	steered, err := c.SteerJob(ctx, change)
	if err != nil {
		return err
	}
	job := steered.Job
	if job.Over() {
		return fmt.Errorf("job %s has already ended, %s\n  try: ferry explain %[1]s", job.Order.Id, job.Outcome)
	}
	return c.print(apiJSON{job}, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s (job %s), with %d of %d VMs moved\n", done, show.Subject(job.Order), job.Order.Id, job.Progress.GetMoved(), job.Progress.GetVms())
	})
}

// onJob has cmd call run with the job that its argument names.
func onJob(cmd *cobra.Command, run func(context.Context, *console, *ferryv1.Job) error) *cobra.Command {
	cmd.Args = cobra.MaximumNArgs(1)
	return asOperator(cmd, jobNames, func(ctx context.Context, c *console, args []string) error {
		job, err := c.findJob(ctx, strings.Join(args, ""))
		if err != nil {
			return err
		}
		return run(ctx, c, job)
	})
}

// findJob finds what the operator means by a name, or by none: the job with
// that id, or the one under way, or else the newest. It never guesses between two.
func (c *console) findJob(ctx context.Context, name string) (*ferryv1.Job, error) {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	if err != nil {
		return nil, err
	}
	var named, underWay []*ferryv1.Job
	for _, job := range list.Jobs {
		switch o := job.Order; {
		case o.Id == name:
			return job, nil
		case name == "" || o.Drain == name || o.ReturnTo == name || slices.Contains(o.Move, name):
			named = append(named, job)
			if !job.Over() {
				underWay = append(underWay, job)
			}
		}
	}
	switch {
	case len(underWay) > 1:
		var table strings.Builder
		show.History(&table, underWay)
		return nil, badInput(fmt.Errorf("%d jobs are under way; name one\n%s", len(underWay), strings.TrimSpace(table.String())))
	case len(underWay) == 1:
		return underWay[0], nil
	case len(named) > 0:
		return named[0], nil
	case name == "":
		return nil, badInput(errors.New("nothing has been drained or moved yet"))
	}
	return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("no job is named %q, or is about it; see `ferry history`", name))
}
