package job

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	ferryv1 "github.com/tallowmere/ferry/api/ferry/v1"
	"github.com/tallowmere/ferry/internal/fleet"
)

// A job's id becomes part of keys in the ledger.
var validID = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// maxKeep only keeps sums of times from overflowing.
const maxKeep = 365 * 24 * time.Hour

// CheckOrder says what is wrong with an order, whatever the state of the fleet.
func CheckOrder(order *ferryv1.Order) error {
	goals := 0
	for _, named := range []bool{order.Drain != "", len(order.Move) > 0, order.ReturnTo != ""} {
		if named {
			goals++
		}
	}
	switch {
	case !validID.MatchString(order.Id):
		return fmt.Errorf("%q is not a valid job id; use up to 63 letters, digits, dots, dashes and underscores", order.Id)
	case goals != 1:
		return errors.New("an order must name exactly one of these: a rack or host to drain, VMs to move, or a rack or host to return VMs to")
	case len(order.Move) == 0 && order.To != "":
		return errors.New("only a move can name its destination; leave out `to`, and cordon the hosts that should not be used")
	case len(order.Then) > 0 && (order.Drain == "" || slices.Contains(order.Then, "")):
		return errors.New("only a drain can have `then`, and each entry must name a rack or host to drain next")
	case order.Prepare && (order.Drain == "" || len(order.Then) > 0):
		return errors.New("a preparation is for the drain of one rack or host; prepare each in a job of its own")
	case !order.Prepare && (order.At != nil || order.Keep != nil):
		return errors.New("only a preparation can have `at` or `keep`; set `prepare` too")
	case order.At != nil && !validID.MatchString(order.Id+"-drain"):
		return fmt.Errorf("the job id %q is too long for its drain to be named after it; choose a shorter one", order.Id)
	case order.At != nil && !order.At.IsValid():
		return errors.New("the time in `at` is out of range")
	case order.Keep.AsDuration() < 0 || order.Keep.AsDuration() > maxKeep:
		return fmt.Errorf("copies cannot be kept for %v; give a duration such as 24h, and at most %v", order.Keep.AsDuration(), maxKeep)
	case order.Deadline.AsDuration() < 0 || order.Deadline.AsDuration() >= fleet.Forever:
		return fmt.Errorf("a deadline of %v is out of range; give a duration such as 20m", order.Deadline.AsDuration())
	}
	return CheckBandwidth(order.Bandwidth)
}

// CheckBandwidth says what is wrong with a job's bandwidth cap, in bytes a second.
func CheckBandwidth(rate float64) error {
	if rate == 0 || rate >= float64(fleet.Mbit) && !math.IsInf(rate, 1) {
		return nil
	}
	return fmt.Errorf("a bandwidth cap of %g bytes a second is out of range; give 1Mbit or more, or 0 for no cap", rate)
}

// SameGoal reports whether two orders ask for the same VMs in the same places.
func SameGoal(a, b *ferryv1.Order) bool {
	return a.Drain == b.Drain && a.Prepare == b.Prepare && a.To == b.To && a.ReturnTo == b.ReturnTo && slices.Equal(a.Move, b.Move) && slices.Equal(a.Then, b.Then)
}
