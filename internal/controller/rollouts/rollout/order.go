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
	case outOfRange(o.Deadline) || outOfRange(o.ReturnWithin):
		return fmt.Errorf("--deadline and --return-within must be longer than zero, and at most %v", longestDeadline)
	case o.Reboots && o.NoReboot:
		return errors.New("give --reboots or --no-reboot, but not both")
	case o.HardReset && (o.NoReboot || o.Command == ""):
		return errors.New("--hard-reset is only for a command that reboots: give --run, and not --no-reboot")
	case len(o.Command) > maxCommandBytes:
		return fmt.Errorf("the command has more than %d bytes; put it in a script", maxCommandBytes)
	}
	return job.CheckReason(o.Reason)
}

// New returns the rollout for an order that has passed CheckOrder. It has yet to be planned.
func New(order *ferryv1.RolloutOrder, user string, v *View, now time.Time) (*State, error) {
	order = proto.CloneOf(order)
	deadline := cmp.Or(order.Deadline.AsDuration(), ferryv1.DefaultRolloutDeadline)
	order.AtOnce, order.Deadline = max(order.AtOnce, 1), durationpb.New(deadline)
	order.ReturnWithin = cmp.Or(order.ReturnWithin, durationpb.New(patience(order, ferryv1.DefaultReturnWithin)))
	record := &ferryv1.Rollout{
		Order: order, User: user, Started: timestamppb.New(now), Due: timestamppb.New(now.Add(deadline)),
		Stage: ferryv1.Running, Reboots: order.ExpectsReboots(), Damaged: v.Damaged, Incarnation: v.Incarnation,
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
	placeOf, largest := map[string]string{}, 0
	for _, place := range places {
		rack := &ferryv1.RolloutRack{Name: place, Stage: ferryv1.RackWaiting, Since: timestamppb.New(now)}
		for _, h := range v.hostsOf(place) {
			if other, taken := placeOf[h.Name]; taken {
				return nil, fmt.Errorf("%s is named twice, by %s and by %s", h.Name, other, place)
			}
			placeOf[h.Name] = place
			rack.Hosts = append(rack.Hosts, &ferryv1.RolloutHost{Name: h.Name, Boot: h.Boot, Software: h.Software})
			rack.Vms += int32(h.VMs)
		}
		if len(rack.Hosts) == 0 {
			return nil, noSuchPlace(place)
		}
		record.Racks, largest = append(record.Racks, rack), max(largest, len(rack.Hosts))
	}
	order.MaxFailures = cmp.Or(order.MaxFailures, new(int32(max(largest, len(placeOf)*toleratedPercent/100))))
	return Resume(record, now), nil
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
	slices.SortFunc(places, func(a, b string) int { // so that r9 comes before r10
		return cmp.Or(cmp.Compare(hasVMs[a], hasVMs[b]), cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
	})
	return slices.Compact(places)
}

// clip bounds a text that goes into the record.
func clip(text string) string {
	text, _, _ = strings.Cut(text, "\n")
	return strings.ToValidUTF8(text[:min(len(text), maxReasonBytes)], "")
}
