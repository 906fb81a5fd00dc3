package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, historyCommand) }

func historyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "history [VM|GROUP]",
		Short: "List recent drains and moves, or what they have cost a VM or a tenant",
		Long: `History lists the newest jobs, or those that concern a VM or the present VMs of a group.

With --tenant or --since it lists moves, the newest first, each with its VM's longest pause and
largest slowdown. Ferry keeps those for 100 days. The list also has the attempts that were
given up after they had paused or slowed their VM, a drain's restarts, and evacuations.`,
		Example: `  ferry history --tenant bank --since 30d
  ferry history db --since 2030-01-31 --json`,
		Args: cobra.MaximumNArgs(1),
	}
	limit := cmd.Flags().Int32("limit", 20, "how many of the newest jobs to list; 0 for all that are kept, which is the default for moves")
	tenant := cmd.Flags().String("tenant", "", "list the moves of this tenant's VMs")
	since := cmd.Flags().String("since", "", "list the moves since this `time`, such as 30d, 12h or 2030-01-31")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		vm := strings.Join(args, "")
		if *limit < 0 {
			return badInput(errors.New("--limit cannot be negative"))
		}
		if *tenant != "" || *since != "" {
			if !cmd.Flags().Changed("limit") {
				*limit = 0
			}
			return c.pastMoves(ctx, &ferryv1.ListMovesRequest{Tenant: *tenant, Vm: vm, PageSize: uint32(*limit)}, *since, cmd.ErrOrStderr())
		}
		if vm != "" {
			return c.jobsOf(ctx, vm, *limit)
		}
		list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{Limit: *limit})
		if err != nil {
			return err
		}
		return c.print(listJSON(list.Jobs), func(w io.Writer) { show.History(w, list.Jobs) })
	})
}

// pastMoves prints the moves that match, or as many as the request's page has room for.
func (c *console) pastMoves(ctx context.Context, request *ferryv1.ListMovesRequest, since string, warnings io.Writer) error {
	if since != "" {
		from, err := parsePastTime(since, time.Now())
		if err != nil {
			return badInput(err)
		}
		request.Since = timestamppb.New(from)
	}
	list, err := c.ListMoves(ctx, request)
	if err == nil && list.Total == 0 && request.Vm != "" {
		_, err = c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: []string{request.Vm}}) // never moved, or mistyped?
	}
	limit := cmp.Or(int(request.PageSize), math.MaxInt)
	for page := list; err == nil && page.NextPageToken != "" && len(list.Moves) < limit; {
		request.PageToken = page.NextPageToken
		page, err = c.ListMoves(ctx, request)
		list.Moves = append(list.Moves, page.GetMoves()...)
	}
	if err != nil {
		return err
	}
	if list.Moves = list.Moves[:min(len(list.Moves), limit)]; list.CompleteSince != nil {
		fmt.Fprintf(warnings, "ferry: moves that ended before %s may be missing\n", show.Date(list.CompleteSince))
	}
	return c.print(listJSON(list.Moves), func(w io.Writer) { show.PastMoves(w, list) })
}

// jobsOf prints the newest jobs that concern a VM or a group. A name that nothing has may be that of a deleted VM.
func (c *console) jobsOf(ctx context.Context, typed string, limit int32) error {
	found, errUnknown := c.ListVMs(ctx, &ferryv1.ListVMsRequest{Names: []string{typed}})
	var vms []string
	if connect.CodeOf(errUnknown) == connect.CodeNotFound {
		vms = []string{cmp.Or(strings.TrimPrefix(typed, "vm/"), typed)}
	} else if errUnknown != nil {
		return errUnknown
	}
	for _, vm := range found.GetVms() {
		vms = append(vms, vm.Spec.Name)
	}
	jobs, err := c.history(ctx, vms, limit)
	if err != nil || len(jobs) == 0 && errUnknown != nil {
		return cmp.Or(err, errUnknown)
	}
	return c.print(listJSON(jobs), func(w io.Writer) { show.MovesOfVM(w, jobs) })
}

// history lists the newest jobs that concern some VMs, each with their moves and no other.
func (c *console) history(ctx context.Context, vms []string, limit int32) (jobs []*ferryv1.Job, err error) {
	request := &ferryv1.ListJobsRequest{}
	if len(vms) == 1 {
		request.Vm = vms[0]
	}
	list, err := c.ListJobs(ctx, request)
	for _, job := range slices.DeleteFunc(list.GetJobs(), wasCalledOffAhead) {
		whole, err := c.GetJob(ctx, &ferryv1.GetJobRequest{Id: job.Order.Id})
		if err != nil {
			return nil, err
		}
		whole.Job.Moves = slices.DeleteFunc(whole.Job.Moves, func(m *ferryv1.Task) bool { return !slices.Contains(vms, m.Vm) })
		if len(whole.Job.Moves) == 0 {
			continue
		}
		if jobs = append(jobs, whole.Job); len(jobs) == int(limit) {
			break
		}
	}
	return jobs, err
}

// wasCalledOffAhead reports whether a job is a preparation or a schedule that ended before any move was due.
func wasCalledOffAhead(job *ferryv1.Job) bool {
	return job.Preparation != nil && (job.Outcome == ferryv1.Cancelled || job.Outcome == ferryv1.Expired)
}
