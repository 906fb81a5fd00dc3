package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, undrainCommand) }

func undrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "undrain RACK|HOST",
		Short: "End the maintenance of a rack or host, and optionally bring its VMs home",
		Long: `Undrain ends the maintenance of a rack or host. Name the place as you did to drain it.
Its hosts take VMs again and are no longer declared down, except those that a cordon or
another maintenance still holds. A drain that is scheduled for later stays scheduled.

With --return, each VM that a drain took away also moves back to its home, the host that
it first left. A VM whose home is still held stays where it is. A return is planned as a
drain is, and takes the same flags. If it is refused, the hosts stay closed.

With --return --prepare or --return --at, the hosts stay closed to all other VMs until
the moves begin. They are no longer safe to power off, since memory is copied to them.

A rack that has had a rollout's command stays closed until that command has failed, or
its hosts have rebooted. If neither will happen, make sure that the command has ended,
and give --command-ended.`,
		Example: `  ferry undrain r0 --return --bandwidth 20Gbit
  ferry undrain r0 --return --at 02:00 --detach`,
		Args: cobra.ExactArgs(1),
	}
	// --return restores the placement from before the drain. It is off because each VM is silent once more. Turn it on
	// if VMs' homes matter, or the other racks are too full. The gain was not measured. See journal/maintenance.md.
	bringHome := cmd.Flags().Bool("return", false, "move the drained VMs back to their homes")
	// --command-ended is off because a command that is still running would reboot the hosts under their VMs. Turn it on if
	// its terminal is gone for good, or no reboot will come. See journal/bugs/bug-2012-a-rack-reopens-under-its-command.md.
	commandEnded := cmd.Flags().Bool("command-ended", false, "you have made sure that a rollout's command has ended there, and that no reboot is to come")
	order := orderFlags(cmd)
	order.windowFlags(cmd)
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		if *bringHome && *commandEnded {
			return badInput(fmt.Errorf("--command-ended reopens the hosts at once; run ferry undrain %s --command-ended, and then ferry undrain %[1]s --return", args[0]))
		}
		if *bringHome {
			order.ReturnTo = args[0]
			return c.run(ctx, order)
		}
		for _, flag := range []string{"dry-run", "prepare", "at", "now", "partial", "bandwidth", "ahead-bandwidth"} {
			if cmd.Flags().Changed(flag) {
				return badInput(fmt.Errorf("--%s needs --return, because undrain moves no VMs without it", flag))
			}
		}
		if os.Getenv(claimVariable) != "" && os.Getenv("FERRY_RACK") == args[0] {
			return c.print([]apiJSON{}, func(w io.Writer) {
				fmt.Fprintf(w, "the rollout reopens %s once its command has ended, and the hosts are back\n", args[0])
			})
		}
		return c.undrain(ctx, args[0], *commandEnded)
	})
}

func (c *console) undrain(ctx context.Context, place string, commandEnded bool) error {
	before, err := c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{})
	if err != nil {
		return err
	}
	done, err := c.Undrain(ctx, &ferryv1.UndrainRequest{Place: place, CommandEnded: commandEnded})
	if err != nil {
		return err
	}
	err = c.print(listJSON(done.Hosts), func(w io.Writer) {
		if len(done.Lifted) > 0 || allClosed(done.Hosts) {
			show.Reopened(w, "back in service", place, done.Hosts)
		} else {
			fmt.Fprintf(w, "no maintenance holds %s; see ferry status\n", place)
			show.Reopened(w, "already open", place, done.Hosts)
		}
		show.CalledOff(w, done.Lifted, before.Maintenances)
		list, _ := c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{}) // only for a reminder
		show.StillToCome(w, place, list.GetMaintenances())
	})
	// If the call was repeated, its first try has lifted the maintenance.
	if err == nil && !commandEnded && len(done.Lifted) == 0 && allClosed(done.Hosts) && !c.hasEnded(ctx, before.Maintenances, place) {
		return exitError{code: exitRefused}
	}
	return err
}

func allClosed(hosts []*ferryv1.Host) bool {
	return len(hosts) > 0 && !slices.ContainsFunc(hosts, func(h *ferryv1.Host) bool { return !h.Cordoned })
}

// hasEnded reports whether one of these maintenances of the place has ended, or may have.
func (c *console) hasEnded(ctx context.Context, before []*ferryv1.Maintenance, place string) bool {
	now, _ := c.ListMaintenances(ctx, &ferryv1.ListMaintenancesRequest{})
	return slices.ContainsFunc(before, func(old *ferryv1.Maintenance) bool {
		return old.Place == place && !slices.ContainsFunc(now.GetMaintenances(), func(m *ferryv1.Maintenance) bool { return m.Name == old.Name })
	})
}
