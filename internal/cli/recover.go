package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func init() { verbs = append(verbs, recoverCommand) }

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover VM",
		Short: "Resume an in-doubt VM from the copy on its source",
		Long: `A VM is in doubt when its destination vanished just as it took over. Nobody can
know whether it ran there, so the source keeps its copy paused and whole.

Recover resumes that copy. Whatever the VM did on the destination, if it ran at
all, is lost. It is refused while the destination could still be running the VM:
that host must have rebooted, or you must vouch for it with --fenced.`,
		Args: cobra.ExactArgs(1),
	}
	fenced := cmd.Flags().Bool("fenced", false, "your word that the destination is powered off; if it is not, the VM runs twice")
	return asOperator(cmd, vmNames, func(ctx context.Context, c *console, args []string) error {
		recovered, err := c.RecoverVM(ctx, &ferryv1.RecoverVMRequest{Name: args[0], Fenced: *fenced})
		if err != nil {
			return err
		}
		vm := recovered.Vm
		return c.print(vmJSON(vm), func(w io.Writer) {
			if !recovered.Resumed {
				fmt.Fprintf(w, "%s is not in doubt: it runs on %s, and nothing was changed\n", args[0], vm.Host)
				return
			}
			fmt.Fprintf(w, "recovered: %s runs on %s at sequence %d, from the moment when it was paused\n", args[0], vm.Host, vm.Sequence)
			fmt.Fprintln(w, "  if it ran on the destination, what it did there is lost, even what it confirmed to its clients")
		})
	})
}
