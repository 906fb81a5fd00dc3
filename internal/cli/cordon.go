package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
	"github.com/tallowmere/ferry/internal/fleet"
)

func init() { verbs = append(verbs, cordonCommand, uncordonCommand) }

func cordonCommand() *cobra.Command {
	return markCommand(&ferryv1.MarkHostsRequest{Cordoned: new(true)}, "cordoned", &cobra.Command{
		Use:   "cordon RACK|HOST...",
		Short: "Stop racks or hosts from taking more VMs; the VMs that are there keep running",
	})
}

func uncordonCommand() *cobra.Command {
	return markCommand(&ferryv1.MarkHostsRequest{Cordoned: new(false)}, "uncordoned", &cobra.Command{
		Use:   "uncordon RACK|HOST...",
		Short: "Let racks or hosts take VMs again",
	})
}

// markCommand has cmd put marks on the hosts that its arguments name.
func markCommand(marks *ferryv1.MarkHostsRequest, done string, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		marks.Targets = args
		return c.mark(ctx, marks, done)
	})
}

func (c *console) mark(ctx context.Context, marks *ferryv1.MarkHostsRequest, done string) error {
	marked, err := c.MarkHosts(ctx, marks)
	if err != nil {
		return err
	}
	if marks.Cordoned != nil && !*marks.Cordoned {
		if err := c.checkNotDraining(ctx, marked.Hosts); err != nil {
			return err
		}
	}
	return c.print(listJSON(marked.Hosts), func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s (%s)\n", done, show.Names(marks.Targets), show.Count(len(marked.Hosts), "host"))
		if marks.GetDown() {
			warnOfVMsOnDownHosts(w, marked.Hosts)
		}
		if marks.Cordoned != nil && !*marks.Cordoned {
			describeLargestHost(w, marked.Hosts)
		}
	})
}

// describeLargestHost lets an operator notice a host that has given itself more memory
// while it was cordoned.
func describeLargestHost(w io.Writer, hosts []*ferryv1.Host) {
	if len(hosts) > 0 {
		largest := slices.MaxFunc(hosts, func(a, b *ferryv1.Host) int { return cmp.Compare(a.Memory, b.Memory) })
		fmt.Fprintf(w, "  the largest, %s, offers %v for VMs\n", largest.Name, fleet.Bytes(largest.Memory))
	}
}

// warnOfVMsOnDownHosts speaks up because Ferry calls a host that is declared down safe
// to power off, even if only its agent has stopped.
func warnOfVMsOnDownHosts(w io.Writer, hosts []*ferryv1.Host) {
	for _, h := range hosts {
		if h.MemoryUsed > 0 {
			fmt.Fprintf(w, "  WARNING: %s has %s, and Ferry will now call it safe to power off. If only its agent has stopped, run: ferry host up %[1]s\n",
				h.Name, show.Count(int(h.Vms), "VM"))
		}
	}
}

// checkNotDraining fails if a drain is under way, since that will cordon the hosts again.
func (c *console) checkNotDraining(ctx context.Context, hosts []*ferryv1.Host) error {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	for _, job := range list.GetJobs() {
		drain := job.Order.Drain
		if !job.Over() && drain != "" && !job.Order.Prepare && slices.ContainsFunc(hosts, func(h *ferryv1.Host) bool { return h.Name == drain || h.Rack == drain }) {
			return exitError{exitRefused, fmt.Errorf("refused: %s stays cordoned while job %s drains it\n  try: ferry cancel %[2]s", drain, job.Order.Id)}
		}
	}
	return err
}
