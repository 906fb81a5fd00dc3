package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/controller/jobs/job"
	"github.com/tallowmere/ferry/internal/controller/rollouts/window"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A rollout's id begins the ids of its jobs.
var validID = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,31}$`)

// CheckOrder says what is wrong with an order, whatever the state of the fleet.
func CheckOrder(o *ferryv1.RolloutOrder) error {
	outOfRange := func(d *durationpb.Duration) bool {
		return d != nil && (!d.IsValid() || d.AsDuration() <= 0 || d.AsDuration() > longestDeadline)
	}
	switch {
	case !validID.MatchString(o.GetId()):
		return fmt.Errorf("%q is not a valid id for a rollout; use up to 32 letters, digits, dots, dashes and underscores", o.GetId())
	case o.All == (len(o.Racks) > 0):
		return errors.New("name the racks of the rollout, or give --all, but not both")
	case slices.Contains(o.Racks, "") || slices.Contains(o.ControlPlane, ""):
		return errors.New("the name of a rack is empty")
	case o.AtOnce < 0 || o.GetMaxFailures() < 0:
		return errors.New("--at-once and --max-failures cannot be negative")
	case o.Stripe < 0 || o.Stripe > fleet.MostJoined:
		return fmt.Errorf("--stripe is a number of hosts from 1 to %d; leave it out to close whole racks", fleet.MostJoined)
	case outOfRange(o.Deadline) || outOfRange(o.ReturnWithin):
		return fmt.Errorf("--deadline and --return-within must be longer than zero, and at most %v", longestDeadline)
	case o.Reboots && o.NoReboot:
		return errors.New("give --reboots or --no-reboot, but not both")
	case o.HardReset && (o.NoReboot || o.Command == ""):
		return errors.New("--hard-reset is only for a command that reboots: give --run, and not --no-reboot")
	case len(o.AtText) > maxReasonBytes:
		return fmt.Errorf("the text of --at has more than %d bytes", maxReasonBytes)
	case len(o.Command) > maxCommandBytes:
		return fmt.Errorf("the command has more than %d bytes; put it in a script", maxCommandBytes)
	}
	drain := o.DrainOf("any")
	drain.Bandwidth /= float64(max(o.AtOnce, 1))
	drain.Id, drain.At = o.Id, o.At
	return cmp.Or(job.CheckOrder(drain), checkWindows(o))
}

func checkWindows(o *ferryv1.RolloutOrder) error {
	windows, err := window.Parse(o.Windows, o.TimeZone)
	if err == nil && !windows.IsAlwaysOpen() && o.ReturnWithin.AsDuration() >= windows.Longest() {
		return fmt.Errorf("no rack could be back within a window of %v, since its hosts may take %v; lower --return-within", windows.Longest(), o.ReturnWithin.AsDuration())
	}
	return err
}

// New returns the rollout for an order that has passed CheckOrder. It has yet to be planned.
func New(order *ferryv1.RolloutOrder, user string, v *View, now time.Time) (*State, error) {
	order = proto.CloneOf(order)
	closesEveryRack := order.Stripe > 0 && order.AtOnce == 0
	fillDefaults(order)
	record := &ferryv1.Rollout{
		Order: order, User: user, Started: timestamppb.New(now), Due: timestamppb.New(now.Add(order.Deadline.AsDuration())),
		Stage: ferryv1.Running, Reboots: order.ExpectsReboots(), Damaged: v.Damaged, Incarnation: v.Incarnation,
	}
	if at := order.At.AsTime().Add(v.ClockAhead); order.At != nil && at.After(now) {
		if at.Sub(now) > longestDeadline {
			return nil, fmt.Errorf("--at can be at most %v from now", longestDeadline)
		}
		record.Opens, record.Due = timestamppb.New(at), timestamppb.New(at.Add(order.Deadline.AsDuration()))
	}
	if err := placeControlPlane(order, v); err != nil {
		return nil, err
	}
	for _, m := range v.Maintenances {
		if strings.HasPrefix(cmp.Or(m.Job, m.Name), order.Id+".") {
			return nil, fmt.Errorf("%s still has a maintenance of an earlier rollout named %s; choose another --id", m.Place, order.Id)
		}
	}
	places := order.Racks
	if order.All {
		places = allPlaces(v)
	}
	if len(places) == 0 {
		return nil, errors.New("the fleet has no host that runs or takes VMs; see `ferry host list`")
	}
	places, err := withoutExcluded(places, order, v)
	if err != nil {
		return nil, err
	}
	placeOf, largest := map[string]string{}, 0
	for _, place := range places {
		if err := checkIsPlace(place, v); err != nil {
			return nil, err
		}
		for _, h := range v.hostsOf(place) {
			if other, taken := placeOf[h.Name]; taken {
				return nil, fmt.Errorf("%s is named twice, by %s and by %s", h.Name, other, place)
			}
			placeOf[h.Name] = place
		}
	}
	draft := &State{Rollout: record, view: v, now: now}
	if draft.isStriped() {
		places = draft.cutIntoParts(places)
	}
	for _, place := range places {
		rack := draft.newRack(place)
		record.Racks, largest = append(record.Racks, rack), max(largest, len(rack.Hosts))
	}
	if closesEveryRack {
		order.AtOnce = int32(countRacks(record.Racks))
	}
	order.MaxFailures = cmp.Or(order.MaxFailures, new(int32(max(largest, len(placeOf)*toleratedPercent/100))))
	return Resume(record, now), job.CheckBandwidth(order.Bandwidth / float64(order.AtOnce) / float64(max(order.Stripe, 1))) // which may be known only now
}

func fillDefaults(order *ferryv1.RolloutOrder) {
	windows, _ := window.Parse(order.Windows, order.TimeZone) // which CheckOrder has read
	deadline, returnWithin := ferryv1.DefaultRolloutDeadline, ferryv1.DefaultReturnWithin
	if !windows.IsAlwaysOpen() {
		deadline, returnWithin = ferryv1.DefaultNightlyDeadline, min(returnWithin, windows.Longest()/2)
	}
	order.AtOnce, order.Deadline = max(order.AtOnce, 1), cmp.Or(order.Deadline, durationpb.New(deadline))
	order.ReturnWithin = cmp.Or(order.ReturnWithin, durationpb.New(patience(order, returnWithin)))
}

// withoutExcluded drops the places that the order excludes. A rack that has an excluded host is
// taken host by host, since its drain and its command would reach that host too.
func withoutExcluded(places []string, order *ferryv1.RolloutOrder, v *View) (kept []string, err error) {
	for _, place := range order.Exclude {
		if err := checkIsPlace(place, v); err != nil {
			return nil, err
		}
	}
	for _, place := range places {
		hosts := v.hostsOf(place)
		others := slices.DeleteFunc(slices.Clone(hosts), func(h *Host) bool { return isExcluded(h, order) })
		switch {
		case len(others) == len(hosts):
			kept = append(kept, place)
		case len(others) == 0 && !order.All:
			return nil, fmt.Errorf("%s is both named and excluded", place)
		default:
			for _, h := range others {
				kept = append(kept, h.Name)
			}
		}
	}
	if len(kept) == 0 {
		return nil, errors.New("every host is excluded")
	}
	return kept, nil
}

func isExcluded(h *Host, order *ferryv1.RolloutOrder) bool {
	return slices.ContainsFunc(order.Exclude, func(place string) bool { return place == h.Rack || fleet.Lists(place, h.Name) })
}

func checkIsPlace(place string, v *View) error {
	if v.lacks(place) || fleet.IsJoined(place) && len(v.hostsOf(place)) < len(fleet.Parts(place)) {
		return noSuchPlace(place)
	}
	return nil
}

func noSuchPlace(place string) error {
	return fmt.Errorf("no rack or host with an agent is named %q; see `ferry host list`", place)
}

// patience shortens a wait to suit a short deadline.
func patience(order *ferryv1.RolloutOrder, usual time.Duration) time.Duration {
	return min(usual, max(order.Deadline.AsDuration()/10, leastPatience))
}

// allPlaces names the racks that have VMs or memory for them. A host that has no rack stands for one,
// and so does each host of a fleet's only rack. Empty racks come first, since they give room for no move.
func allPlaces(v *View) (places []string) {
	var hosts []string
	hasVMs := map[string]int{}
	for _, h := range v.Hosts {
		if h.Memory > 0 || h.Used > 0 {
			places, hosts = append(places, cmp.Or(h.Rack, h.Name)), append(hosts, h.Name)
		}
		if h.Used > 0 {
			hasVMs[h.Rack], hasVMs[h.Name] = 1, 1
		}
	}
	if slices.Sort(places); len(places) > 0 && places[0] == places[len(places)-1] {
		places = hosts
	}
	slices.SortFunc(places, func(a, b string) int { return cmp.Or(cmp.Compare(hasVMs[a], hasVMs[b]), byNumber(a, b)) })
	return slices.Compact(places)
}

// byNumber orders names so that r9 comes before r10.
func byNumber(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// clip bounds a text that goes into the record.
func clip(text string) string {
	text, _, _ = strings.Cut(text, "\n")
	return strings.ToValidUTF8(text[:min(len(text), maxReasonBytes)], "")
}
