package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, explainCommand) }

func explainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "explain [JOB] [VM]",
		Short: "Show where a move's time went, or why it was refused",
		Long: `Given a VM, explain describes its latest move: the forecast, the time spent waiting,
each round of copying, and the parts of the final pause. Given a job, it says how the
job ended and which moves were slowest. Given both, it describes that VM's move in
that job.` + namingJobs,
		Example: "  ferry explain db-0\n  ferry explain r0",
		Args:    cobra.MaximumNArgs(2),
	}
	return asOperator(cmd, vmNames|jobNames, func(ctx context.Context, c *console, args []string) error {
		job, vm, err := c.toExplain(ctx, args)
		if connect.CodeOf(err) == connect.CodeNotFound && len(args) == 1 {
			if list, errList := c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: args}); errList == nil && len(list.Vms) == 1 {
				return c.print(apiJSON{list.Vms[0]}, func(w io.Writer) { explainWithoutJob(w, list.Vms[0]) })
			}
		}
		if err != nil {
			return err
		}
		whole, err := c.GetJob(ctx, &ferryv1.GetJobRequest{Id: job.Order.Id})
		if err != nil {
			return err
		}
		job = whole.Job
		if vm == "" {
			return c.print(apiJSON{job}, func(w io.Writer) { show.ExplainJob(w, job) })
		}
		job.Moves = slices.DeleteFunc(job.Moves, func(m *ferryv1.Task) bool { return m.Vm != vm })
		if len(job.Moves) == 0 {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("%s was not part of job %s; see `ferry history %[1]s`", vm, job.Order.Id))
		}
		return c.print(apiJSON{job}, func(w io.Writer) { show.ExplainMove(w, job, job.Moves[0]) })
	})
}

// explainWithoutJob says what the ledger knows of a VM that no job in the history concerns,
// as after the store was wiped.
func explainWithoutJob(w io.Writer, vm *ferryv1.VM) {
	place := "on " + vm.Host
	if vm.MovingTo != "" {
		place = fmt.Sprintf("from %s to %s", vm.Host, vm.MovingTo)
	}
	fmt.Fprintf(w, "%s: %s, %s\n  no job in the history concerns %[2]s\n", vm.State, vm.Spec.Name, place)
}

// toExplain finds the job that the arguments mean, and the VM if they name one.
func (c *console) toExplain(ctx context.Context, args []string) (job *ferryv1.Job, vm string, err error) {
	name := strings.Join(args[:min(len(args), 1)], "")
	if len(args) == 1 {
		list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{Vm: name, Limit: 1})
		if err != nil {
			return nil, "", err
		} else if len(list.Jobs) > 0 {
			return list.Jobs[0], name, nil
		}
	} else if len(args) == 2 {
		vm = args[1]
	}
	job, err = c.findJob(ctx, name)
	return job, vm, err
}
