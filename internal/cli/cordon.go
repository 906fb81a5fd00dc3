package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, cordonCommand, uncordonCommand) }

func cordonCommand() *cobra.Command {
	marks := &ferryv1.MarkHostsRequest{Cordoned: new(true)}
	cmd := &cobra.Command{
		Use:   "cordon RACK|HOST...",
		Short: "Stop racks or hosts from taking more VMs; the VMs that are there keep running",
		Long: `Cordon closes racks or hosts to new VMs, and records who did so and why. Only
"ferry uncordon" lifts a cordon: the end of a maintenance does not.`,
		Example: `  ferry cordon r0h1 --reason "bad DIMM"`,
	}
	cmd.Flags().StringVar(&marks.Reason, "reason", "", "why, for whoever finds the hosts closed")
	return markCommand(marks, "cordoned", cmd)
}

func uncordonCommand() *cobra.Command {
	return markCommand(&ferryv1.MarkHostsRequest{Cordoned: new(false)}, "uncordoned", &cobra.Command{
		Use:   "uncordon RACK|HOST...",
		Short: "Lift the cordon of racks or hosts",
		Long: `Uncordon lifts cordons. A host takes VMs again only if no maintenance holds it either.
Naming a rack does not lift a cordon that was put on one of its hosts by name.`,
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
	uncordons := marks.Cordoned != nil && !*marks.Cordoned
	err = c.print(listJSON(marked.Hosts), func(w io.Writer) {
		if uncordons {
			show.Reopened(w, done, show.Names(marks.Targets), marked.Hosts)
			return
		}
		fmt.Fprintf(w, "%s: %s (%s)\n", done, show.Names(marks.Targets), show.Count(len(marked.Hosts), "host"))
		if marks.GetDown() {
			warnOfVMsOnDownHosts(w, marked.Hosts)
		}
	})
	if err == nil && uncordons && allClosed(marked.Hosts) {
		return exitError{code: exitFailed} // a cordon may have been lifted, but no host has opened
	}
	return err
}

// warnOfVMsOnDownHosts speaks up because Ferry calls a host that is declared down safe
// to power off, even if only its agent has stopped.
func warnOfVMsOnDownHosts(w io.Writer, hosts []*ferryv1.Host) {
	for _, h := range hosts {
		vms := show.Count(int(h.Vms), "VM")
		switch {
		case h.MemoryUsed == 0:
		case h.Unreachable:
			fmt.Fprintf(w, "  WARNING: %s has %s, and they no longer keep Ferry from calling it safe to power off. If only its agent has stopped, run: ferry host up %[1]s\n", h.Name, vms)
		default:
			fmt.Fprintf(w, "  WARNING: %s has %s, and its agent answers. While it runs VMs, Ferry declares it up again.\n", h.Name, vms)
		}
	}
}
