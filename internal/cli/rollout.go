package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/tallowmere/ferry/api/client"
	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/cli/show"
)

func init() { verbs = append(verbs, rolloutCommand) }

const runUsage = "a shell `command` to run here for each rack that is safe to power off, with FERRY_RACK and FERRY_HOSTS set"

func rolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout RACK... | --all",
		Short: "Take many racks through a maintenance, a few at a time",
		Long: `Rollout drains each rack, runs your command once the rack is safe to power off, waits
until its hosts are back and healthy, and reopens it. The first rack goes alone, as a
canary. VMs go to racks that are done, so most move only once, and they stay there.

The command gets the rack in FERRY_RACK, and its hosts in FERRY_HOSTS, separated by
spaces. It runs once for each rack. The rack stays closed if the command fails, and
otherwise until its hosts have rebooted. Give --no-reboot for a command that reboots
nothing, and --hard-reset for one that cuts the power. Without --run, a
rack is done at "ferry undrain".

With --stripe, the rollout closes a few hosts of every rack at once, in place of whole
racks. Their VMs stay in their rack, so no uplink slows them. The command runs once for
each such part of a rack, and FERRY_RACK then has its hosts' names, joined by "+". Close
whole racks for work on their switches or power. A dry run says which order is faster.

A rack that cannot be made safe is left out, and so is a host that is dead or does not
return. The rollout stops by itself if the canary fails, or too many hosts do. You can
name hosts in place of racks, and --all does that in a fleet of one rack.

With --window, the rollout works only at that time of day, for as many days as it needs.
It begins no rack that it does not expect back before the window ends.

The controller runs the rollout, and only the command runs here. It goes on if the
terminal is closed. If you interrupt it, the racks wait until you repeat it. With
--detach, a background process runs the command. "ferry status", "attach", "pause",
"resume" and "cancel" all take a rollout.

Exit code 0 means that every host is done, and that no VM there runs a QEMU which has
been replaced. Exit code 1 means that something old is left, which the command names.`,
		Example: `  ferry rollout --all --at-once 10 --dry-run
  ferry rollout --all --at-once 10 --deadline 8h --run ./patch-and-reboot
  ferry rollout --all --stripe 4 --max-fill 95% --run ./patch-and-reboot
  ferry rollout --all --exclude r7 --window 01:00-05:00 --bandwidth 40Gbit --run ./patch --detach
  ferry rollout r0 r1 --id firmware --detach`,
	}
	order, flags := &ferryv1.RolloutOrder{}, cmd.Flags()
	flags.BoolVar(&order.All, "all", false, "take every rack of the fleet")
	flags.Int32Var(&order.AtOnce, "at-once", 0, "how many racks may be closed at one time (default 1); with --stripe, how many may have closed hosts (default all)")
	// --stripe about halves a night where uplinks limit the drains. It is off because work on a rack's switch or power would
	// then cut off running VMs. Turn it on if the command touches only hosts. See journal/stripes.md.
	flags.Int32Var(&order.Stripe, "stripe", 0, "close this many `hosts` of every rack at one time, in place of whole racks")
	flags.StringVar(&order.Command, "run", "", runUsage)
	flags.StringVar(&order.Id, "id", "", "a `name` for the rollout; repeating the command with the same name follows that rollout")
	flags.StringVar(&order.Reason, "reason", "", "why, for the record and for other operators")
	flags.StringSliceVar(&order.ControlPlane, "control-plane", nil, "a `rack` that has a control machine which has not named its rack, or \"none\"; no two such racks are closed at once")
	deadline := flags.Duration("deadline", 0, "pause no VM and start no command after this long (default 24h, or 14 days with --window)")
	limits := rolloutLimitFlags(cmd, order)
	returnWithin := flags.Duration("return-within", 0, "leave out a host that is not back this long after its command (default 20m, or a tenth of a shorter deadline)")
	maxFailures := flags.Int32("max-failures", 0, "stop once more hosts than this have failed (default 2% of them, or the largest rack)")
	// --reboots is off because work by hand may need no reboot. Turn it on if it does. See journal/rollout.md.
	flags.BoolVar(&order.Reboots, "reboots", false, "take no host for done until it has rebooted; that is the default with --run")
	// --no-reboot lets a rack reopen a few seconds after its command. It is off because a reboot that came later would
	// kill the VMs that had arrived. Turn it on for an upgrade of QEMU. See journal/bugs/bug-650-a-late-reboot.md.
	flags.BoolVar(&order.NoReboot, "no-reboot", false, "the command reboots no host, so reopen each rack without waiting for that")
	// --hard-reset saves each rack --return-within. It is off because a crash then passes for a reset that is still to
	// come. Turn it on if the command cuts the power before it returns. See journal/bugs/bug-689-a-crash-passes-for-a-reboot.md.
	flags.BoolVar(&order.HardReset, "hard-reset", false, "the command resets hosts with no shutdown, so do not take that for a crash")
	// For why --dry-run and --detach are off, and when to use them, see the same flags in order.go.
	flags.BoolVar(&order.DryRun, "dry-run", false, "print the waves, the time and every blocker, and change nothing")
	detach := flags.Bool("detach", false, "return as soon as the rollout is accepted")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		if flags.Changed("at-once") && order.AtOnce < 1 {
			return badInput(errors.New("--at-once must be 1 or more"))
		}
		if flags.Changed("stripe") && order.Stripe < 1 {
			return badInput(errors.New("--stripe must be 1 or more; leave it out to close whole racks"))
		}
		if err := limits.finish(time.Now()); err != nil {
			return badInput(err)
		}
		order.Racks = args
		if flags.Changed("deadline") {
			order.Deadline = durationpb.New(*deadline)
		}
		order.Reboots = order.ExpectsReboots() // which a leader of the last release would not assume
		if flags.Changed("return-within") {
			order.ReturnWithin = durationpb.New(*returnWithin)
		}
		if flags.Changed("max-failures") {
			order.MaxFailures = maxFailures
		}
		for _, addr := range c.Controllers() {
			order.ControlPlane = append(order.ControlPlane, addr.String())
		}
		rollout, err := c.submitRollout(ctx, order)
		if err != nil {
			return err
		}
		if !*detach || rollout.Over() {
			return c.attend(ctx, cmd, rollout, order.Command)
		}
		if err := c.attendInBackground(cmd, order); err != nil {
			return err
		}
		return c.print(apiJSON{rollout}, func(w io.Writer) { show.Rollout(w, rollout) })
	})
}

// submitRollout takes an order that repeats the latest rollout's for a wish to follow that one. If that
// has ended unseen, the operator may not know, and no rack must get its command again.
func (c *console) submitRollout(ctx context.Context, order *ferryv1.RolloutOrder) (*ferryv1.Rollout, error) {
	if !order.DryRun {
		ctx = client.AwaitLeaderUntil(ctx, time.Now().Add(min(cmp.Or(order.Deadline.AsDuration(), rolloutLeaderTimeout), rolloutLeaderTimeout)))
	}
	list, err := c.rollouts(ctx)
	if err != nil {
		return nil, err
	}
	if order.Id == "" && len(list) > 0 && order.Repeats(list[0].Order) {
		switch latest := list[0]; {
		case !latest.Over():
			order.Id = latest.Order.Id
			fmt.Fprintf(c.status, "%s has already given the same order, which is rollout %s\n", latest.User, order.Id)
		case !latest.Acknowledged && latest.Stage != ferryv1.Cancelled && time.Since(latest.Ended.AsTime()) < unseenRolloutAge:
			return nil, exitError{exitRefused, fmt.Errorf("refused: the same order was rollout %s, which has ended %s at %s\n  try: ferry attach %[1]s to see its outcome, or add a new --id to take every rack through again", latest.Order.Id, latest.Stage, show.Date(latest.Ended))}
		}
	}
	order.Id = cmp.Or(order.Id, client.NewJobID())
	submitted, err := c.SubmitRollout(ctx, &ferryv1.SubmitRolloutRequest{Order: order})
	return submitted.GetRollout(), err
}

// attend follows a rollout until it ends or stops, runs the command unless that is empty, and turns the outcome into an exit code.
func (c *console) attend(ctx context.Context, cmd *cobra.Command, rollout *ferryv1.Rollout, command string) (err error) {
	var shell *rackShell
	if !rollout.Over() {
		attendant := client.Attendant{API: c, Progress: show.NewRolloutMeter(c.status).Update}
		if command != "" {
			shell = newRackShell(ctx, cmd, c.json, command)
			defer shell.close()
			attendant.Run, attendant.Progress = shell.run, show.NewRolloutMeter(shell.share(c.status)).Update
		}
		if rollout, err = attendant.Attend(ctx, rollout); errors.Is(err, client.ErrRolloutLost) {
			return err
		} else if err != nil {
			if ctx.Err() != nil {
				err = errors.New("interrupted")
			}
			return fmt.Errorf("%v\n  rollout %s continues on the controller\n  try: %s, or ferry cancel %[2]s to stop it", plain(err), rollout.Order.Id, show.AttachCommand(rollout))
		}
	}
	if err := c.print(apiJSON{rollout}, func(w io.Writer) { show.Rollout(w, rollout) }); err != nil {
		return err
	}
	isSeen := os.Getenv(detachedVariable) == "" && (shell == nil || len(shell.hangUps) == 0)
	if isSeen && !rollout.Acknowledged && (rollout.Stage == ferryv1.RolloutDone || rollout.Stage == ferryv1.Partial) {
		_, _ = c.SteerRollout(ctx, &ferryv1.SteerRolloutRequest{Id: rollout.Order.Id, Action: ferryv1.SteerAcknowledge}) // which a viewer may not
	}
	switch rollout.Stage {
	case ferryv1.RolloutDone, ferryv1.Planned:
		return nil
	case ferryv1.Refused:
		return exitError{code: exitRefused}
	}
	return exitError{code: exitFailed}
}

// rollouts lists none if the leader is of a release that has no rollouts.
func (c *console) rollouts(ctx context.Context) ([]*ferryv1.Rollout, error) {
	list, err := c.ListRollouts(ctx, &ferryv1.ListRolloutsRequest{})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, nil
	}
	return list.GetRollouts(), err
}

// findRollout returns the rollout that the operator means by a name, or by none. It is nil if a job is meant.
func (c *console) findRollout(ctx context.Context, name string) (*ferryv1.Rollout, error) {
	list, err := c.rollouts(ctx)
	i := slices.IndexFunc(list, func(r *ferryv1.Rollout) bool { return r.Order.Id == name || name == "" && !r.Over() })
	if i < 0 {
		return nil, err
	}
	id := list[i].Order.Id
	jobs, err := c.ListJobs(ctx, &ferryv1.ListJobsRequest{})
	for _, job := range jobs.GetJobs() {
		isMeant := job.Order.Id == name || slices.Contains(job.Order.Move, name) || name == "" && !job.Scheduled()
		switch {
		case job.Over() || !isMeant || strings.HasPrefix(job.Order.Id, id+"."):
		case list[i].Over():
			return nil, nil
		case name == "":
			return nil, badInput(fmt.Errorf("rollout %s and job %s are both under way; name one of them", id, job.Order.Id))
		}
	}
	return list[i], err
}

// steerRollout pauses, resumes or cancels a rollout. A cancellation is given a moment to end it.
func (c *console) steerRollout(ctx context.Context, rollout *ferryv1.Rollout, action string) error {
	steered, err := c.SteerRollout(ctx, &ferryv1.SteerRolloutRequest{Id: rollout.Order.Id, Action: action})
	if err != nil {
		return err
	}
	if rollout = steered.Rollout; action == ferryv1.SteerCancel {
		brief, cancel := context.WithTimeout(ctx, cancelRolloutWait)
		defer cancel()
		rollout, _ = client.Attendant{API: c}.Attend(brief, rollout) // or else it is shown as cancelling
	} else if rollout.Over() {
		return fmt.Errorf("rollout %s has already ended, with the outcome %s\n  try: ferry attach %[1]s", rollout.Order.Id, rollout.Stage)
	}
	return c.print(apiJSON{rollout}, func(w io.Writer) {
		show.Rollout(w, rollout)
		if rollout.Stage == ferryv1.Running && rollout.Order.Command != "" {
			fmt.Fprintf(w, "  unless a terminal still follows it, run: %s\n", show.AttachCommand(rollout))
		}
	})
}
