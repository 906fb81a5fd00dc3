package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func hostEvacuateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "evacuate HOST --fenced",
		Short: "Boot a dead host's VMs on other hosts",
		Long: `Evacuate declares a host down and fenced, and boots each VM that was running there on
another host, with the same addresses, policy and disks. A domain boots from the copy of
its definition that Ferry keeps. VMs that were stopped or lost stay off.

Evacuate names each VM that it could not boot, and then exits with code 1. Repeat it once
you have mended the cause. The controller goes on if you interrupt the command.

To empty a host that still runs, use "ferry drain".

If the controller has a fence agent, --fenced needs the power's status to be off, and
"ferry host fence" brings that about. Without one, Ferry cannot tell a host that is cut off
from one that is off: if the host is only cut off, its VMs will run twice.`,
		Args: cobra.ExactArgs(1),
	}
	request := &ferryv1.EvacuateHostRequest{}
	// --fenced is the operator's word that lets VMs boot elsewhere. It is off because Ferry cannot verify it, and a false
	// claim runs a VM twice. Turn it on only once you have seen that host powered off. See journal/evacuation.md.
	cmd.Flags().BoolVar(&request.Fenced, "fenced", false, "you have confirmed that the host is powered off")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		request.Host = args[0]
		done, err := c.EvacuateHost(ctx, request)
		if err == nil {
			err = c.print(apiJSON{done}, func(w io.Writer) { show.Evacuation(w, request.Host, done) })
		}
		if err == nil && len(done.Left) > 0 {
			return exitError{code: exitFailed}
		}
		return err
	})
}
