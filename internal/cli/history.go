package cli

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, historyCommand) }

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [VM]",
		Short: "List recent drains and moves, or the moves of one VM",
		Args:  cobra.MaximumNArgs(1),
	}
	limit := cmd.Flags().Int32("limit", 20, "how many of the newest jobs to list; 0 for all that are kept")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		vm, table := strings.Join(args, ""), show.History
		if vm != "" {
			table = show.MovesOfVM
		}
		jobs, err := c.history(ctx, vm, *limit)
		if err == nil && len(jobs) == 0 && vm != "" {
			_, err = c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: args}) // never moved, or mistyped?
		}
		if err != nil {
			return err
		}
		return c.print(listJSON(jobs), func(w io.Writer) { table(w, jobs) })
	})
}

// history lists the newest jobs. Given a VM, it lists those that concern it,
// each with that VM's move and no other.
func (c *console) history(ctx context.Context, vm string, limit int32) ([]*ferryv1.Job, error) {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{Vm: vm, Limit: limit})
	if err != nil || vm == "" {
		return list.GetJobs(), err
	}
	for i, job := range list.Jobs {
		whole, err := c.GetJob(ctx, &ferryv1.GetJobRequest{Id: job.Order.Id})
		if err != nil {
			return nil, err
		}
		whole.Job.Moves = slices.DeleteFunc(whole.Job.Moves, func(m *ferryv1.Task) bool { return m.Vm != vm })
		list.Jobs[i] = whole.Job
	}
	return slices.DeleteFunc(list.Jobs, wasCalledOffAhead), nil
}

// wasCalledOffAhead reports whether a job is a preparation or a schedule that ended before any move was due.
func wasCalledOffAhead(job *ferryv1.Job) bool {
	return job.Preparation != nil && (job.Outcome == ferryv1.Cancelled || job.Outcome == ferryv1.Expired)
}
