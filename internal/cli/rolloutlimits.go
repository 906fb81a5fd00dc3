package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// rolloutLimits are the flags that say when a rollout may work, and what its drains may do.
type rolloutLimits struct {
	order   *ferryv1.RolloutOrder
	drain   orderForm
	maxFill string
}

func rolloutLimitFlags(cmd *cobra.Command, order *ferryv1.RolloutOrder) *rolloutLimits {
	flags := cmd.Flags()
	l := &rolloutLimits{order: order, drain: orderForm{Order: &ferryv1.Order{}, flags: flags}}
	// --window and --bandwidth spare tenants' busy hours and links. They are unset because they lengthen a rollout, and
	// only the operator knows those hours. Set them if it must run over several days, or on links that tenants need. See
	// journal/rollout-windows.md.
	flags.StringSliceVar(&order.Windows, "window", nil, "work only in this daily `window`, such as 01:00-05:00; repeat it for more")
	flags.StringVar(&order.TimeZone, "time-zone", "", "the `zone` whose clocks the windows go by, such as Europe/Berlin (default: this machine's)")
	flags.StringVar(&l.drain.at, "at", "", "begin no sooner than this `time`: 02:00, \"2030-01-31 02:00\", RFC 3339, or a duration from now such as 8h")
	flags.Var(rateValue((*fleet.Rate)(&order.Bandwidth)), "bandwidth", "the most bandwidth that all the rollout's moves together may use, such as 40Gbit")
	flags.StringSliceVar(&order.Exclude, "exclude", nil, "a `rack` or host that gets neither the maintenance nor any VM; repeat it for more")
	cmd.RegisterFlagCompletionFunc("exclude", placeNames.complete)
	// --max-fill keeps memory free on every host. It is unset because it refuses drains that would fit. Set it if VMs
	// must be able to start on any host. See journal/stripes.md.
	flags.StringVar(&l.maxFill, "max-fill", "", "move no VM to a host that would then be fuller than this `share` of its memory, such as 90%")
	l.drain.overrideFlags()
	return l
}

// finish puts into the order the flags that need more than parsing.
func (l *rolloutLimits) finish(now time.Time) (err error) {
	l.order.Policy, l.order.IfStuck, l.order.IgnoreSpread = l.drain.limits(), l.drain.IfStuck, l.drain.IgnoreSpread
	if l.drain.flags.Changed("window") && len(l.order.Windows) == 0 {
		return errors.New("--window is empty; give one such as 01:00-05:00, or leave the flag out")
	}
	if l.drain.flags.Changed("max-fill") {
		number, isPercent := strings.CutSuffix(l.maxFill, "%")
		percent, err := strconv.ParseFloat(number, 64)
		if err != nil || !isPercent || !(percent > 0 && percent <= 100) {
			return fmt.Errorf("--max-fill %q is not a share of a host's memory; give one such as 90%%", l.maxFill)
		}
		l.order.MaxFill = percent / 100
	}
	if l.drain.flags.Changed("at") {
		// The time may have passed if the order is repeated, to follow its rollout.
		parse := parseFutureTime
		if l.order.Id != "" {
			parse = parseTime
		}
		at, err := parse(l.drain.at, now)
		if err != nil {
			return err
		}
		l.order.At, l.order.AtText = timestamppb.New(at), l.drain.at
	}
	if len(l.order.Windows) > 0 && l.order.TimeZone == "" {
		l.order.TimeZone, err = localZoneName()
	}
	return err
}

// localZoneName names this machine's time zone, which package time only calls "Local".
func localZoneName() (string, error) {
	name, isSet := os.LookupEnv("TZ")
	if !isSet {
		var err error
		if name, err = os.Readlink("/etc/localtime"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", errors.New("this machine does not name its time zone; add --time-zone, such as Europe/Berlin or UTC")
		}
	}
	if _, inDatabase, found := strings.Cut(name, "zoneinfo/"); found {
		return inDatabase, nil
	}
	if name = strings.TrimPrefix(name, ":"); name == "" {
		return "UTC", nil
	}
	return name, nil
}
