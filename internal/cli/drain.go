package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
)

func init() { verbs = append(verbs, drainCommand) }

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain RACK|HOST...",
		Short: "Move every VM off a rack or host, and say whether it is safe to power off",
		Long: `Drain cordons a rack or host so that it takes no new VMs, live-migrates every VM off
it, and then says whether it is safe to power off.

Ferry plans the whole drain first. If the drain cannot meet its deadline, if the
other hosts have no room, or if a move would break a VM's policy, Ferry refuses the
drain and changes nothing. Pass --partial to move the other VMs anyway.

If you name several racks or hosts, they are drained in turn, each with the full
deadline. No VM is sent to one that is still to be drained, and the first failure
stops the rest. A dry run plans each as if the earlier ones had not been drained.

With --prepare, Ferry only copies the VMs' memory to their future hosts, and returns
when every VM has a copy. Nothing is cordoned, paused, throttled or moved. Ferry then
keeps the copies fresh, so that a later drain of the same place has little left to
send. --deadline is for the copying, and is 12h by default. "ferry cancel" frees the
copies, and so does the end of --keep.

With --at, Ferry prepares early enough, and begins the drain at that time. --deadline
is then the drain's, and --bandwidth caps only the preparation.

The controller runs the drain, so interrupting this command does not stop it. Use
"ferry attach" to watch it again, and "ferry cancel" to stop it.

WARNING: Exit code 0 means that the VMs have moved, and not that the power may be
cut. A script must run "ferry host check" before it cuts the power.`,
		Example: `  ferry drain r0 --dry-run
  ferry drain r0 --deadline 15m && ferry host check r0
  ferry drain r0 --prepare --bandwidth 20Gbit
  ferry drain r0 --at 02:00`,
		Args: cobra.MinimumNArgs(1),
	}
	order := orderFlags(cmd)
	flags := cmd.Flags()
	flags.BoolVar(&order.Prepare, "prepare", false, "copy the VMs' memory ahead for a later drain, and move nothing")
	at := flags.String("at", "", "prepare, and then drain at this `time`: 02:00, \"2030-01-31 02:00\", RFC 3339, or a duration from now such as 8h")
	keep := flags.Duration("keep", ferryv1.DefaultKeep, "free prepared copies that no drain has used this long after they were due")
	return asOperator(cmd, placeNames, func(ctx context.Context, c *console, args []string) error {
		order.Drain, order.Then = args[0], args[1:]
		switch {
		case flags.Changed("at"):
			when, err := parseFutureTime(*at, time.Now())
			if err != nil {
				return badInput(err)
			}
			order.Prepare, order.At = true, timestamppb.New(when)
		case order.Prepare && !flags.Changed("deadline"):
			order.Deadline = nil
		}
		if flags.Changed("keep") {
			if !order.Prepare || *keep <= 0 {
				return badInput(errors.New("--keep needs --prepare or --at, and a duration longer than zero"))
			}
			order.Keep = durationpb.New(*keep)
		}
		return c.run(ctx, order)
	})
}

// parseFutureTime reads the value of --at. A time without a zone is local, and one without
// a date is the next such time.
func parseFutureTime(text string, now time.Time) (time.Time, error) {
	inFuture := func(when time.Time) (time.Time, error) {
		if !when.After(now) {
			return when, fmt.Errorf("--at %s is in the past; to drain now, leave out --at", text)
		}
		return when, nil
	}
	if wait, err := time.ParseDuration(text); err == nil {
		return inFuture(now.Add(wait))
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, "2006-01-02 15:04", "2006-01-02T15:04"} {
		if when, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return inFuture(when)
		}
	}
	for _, layout := range []string{"15:04", time.TimeOnly} {
		if clock, err := time.Parse(layout, text); err == nil {
			when := time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, now.Location())
			if !when.After(now) {
				when = when.AddDate(0, 0, 1)
			}
			return when, nil
		}
	}
	return time.Time{}, fmt.Errorf(`--at %q is not a time; give one such as 02:00, "2030-01-31 02:00", 2030-01-31T02:00:00Z or 8h`, text)
}
