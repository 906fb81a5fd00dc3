package cli

import (
	"context"
	"os"
	"slices"

	"github.com/spf13/cobra"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func init() { verbs = append(verbs, drainCommand) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain RACK|HOST...",
		Short: "Move every VM off a rack or host, and say whether it is safe to power off",
		Long: `Drain begins a maintenance: it closes a rack or host to new VMs, live-migrates every VM
off it, and then says whether it is safe to power off. The hosts stay closed until
"ferry undrain". Several racks or hosts are emptied together, in one job.

Ferry plans the whole drain first. If no host has room for a VM, the plan moves as few
other VMs as it can to make some. If the drain cannot meet its deadline, if no room can
be made, or if a move would break a VM's policy, Ferry refuses the drain and changes
nothing. Pass --partial to move the other VMs anyway.

In an emergency, --max-silence, --max-slowdown and --ignore-spread override the policies
of the VMs that could not leave otherwise. Every other VM keeps its policy.

VMs are paused only inside the drain's window, which opens now or at --at, and lasts
for --deadline. Nothing shifts the window: not "ferry pause", nor a failure.

With --at, Ferry copies the VMs' memory ahead, early enough, and closes the hosts when
the window opens. Until then it keeps repeating the dry run, and "ferry status" says if
the drain is at risk. To change the time, repeat the command with the job's --id. A
place that has a schedule is drained at once only with --now.

With --prepare, Ferry only copies ahead, and returns when every VM has a copy. Nothing
is closed, paused, throttled or moved. Ferry then keeps the copies fresh, so that a
later drain of the same place has little left to send. --deadline is for the copying,
and is 12h by default. "ferry cancel" frees the copies, and so does the end of --keep.

The controller runs the drain, so interrupting this command does not stop it. Use
"ferry attach" to watch it again, and "ferry cancel" to stop it.

Exit code 0 means that the place is safe to power off, unless the drain was only
planned, prepared or detached. Exit code 4 means that it is drained, but not safe yet:
the command says why, and "ferry host check --wait 5m" waits for it. It also means
that the memory check of a VM that has moved is pending.`,
		Example: `  ferry drain r0 --dry-run
  ferry drain r0 --deadline 15m
  ferry drain r0 --prepare --bandwidth 20Gbit
  ferry drain r0 --at 02:00 --detach --reason "new firmware" --exclude r1
  ferry drain r0h3 --max-silence 2s --ignore-spread --reason "its memory is failing"`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	order.windowFlags(cmd)
	order.excludeFlag(cmd)
	order.overrideFlags()
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		order.Drain = args[0]
		for i, place := range args {
			if !slices.Contains(args[:i], place) && i > 0 {
				order.Also = append(order.Also, place)
			}
		}
		if !order.DryRun && order.At == nil && isClaimed(order.Places()) {
			// A drain would take the rack from its rollout, which could then not reopen it.
			return c.confirmSafe(ctx, jobResult{job: &ferryv1.Job{Order: order.Order, Outcome: ferryv1.Drained}})
		}
		return c.run(ctx, order)
	})
}

// isClaimed reports whether this process is part of a rollout's command for just that place. A drain of
// one of its hosts is an order like any other, and keeps the host closed.
func isClaimed(places []string) bool {
	return os.Getenv(claimVariable) != "" && slices.Equal(places, []string{os.Getenv("FERRY_RACK")})
}
