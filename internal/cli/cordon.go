package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, cordonCommand, uncordonCommand) }

func cordonCommand() *cobra.Command {
	return markCommand(&ferryv1.MarkHostsRequest{Cordoned: new(true)}, "cordoned", &cobra.Command{
		Use:   "cordon RACK|HOST...",
		Short: "Keep new VMs off racks or hosts; those that are there stay",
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
		if err := c.notDraining(ctx, marked.Hosts); err != nil {
			return err
		}
	}
	return c.print(listJSON(marked.Hosts), func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s (%s)\n", done, show.Names(marks.Targets), show.Count(len(marked.Hosts), "host"))
	})
}

// notDraining says so if a drain is under way, which will cordon the hosts again.
func (c *console) notDraining(ctx context.Context, hosts []*ferryv1.Host) error {
	list, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	for _, job := range list.GetJobs() {
		drain := job.Order.Drain
		if !job.Over() && drain != "" && slices.ContainsFunc(hosts, func(h *ferryv1.Host) bool { return h.Name == drain || h.Rack == drain }) {
			return exitError{exitRefused, fmt.Errorf("refused: %s stays cordoned while job %s drains it\n  try: ferry cancel %[2]s", drain, job.Order.Id)}
		}
	}
	return err
}
