// Package rule decides whether Ferry may fence a host with no operator's order.
//
// A host that is off already runs no VM, so only the limit applies to it. A host that has power loses
// it only if everything shows that nobody can reach its VMs, and whatever is unknown counts against
// that. journal/unattended-fencing.md has the argument. The package does no I/O and reads no clock.
package rule

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
)

// Both are guesses.
const (
	// Together is how close two hosts' silences must begin to suggest one cause, such as a partition.
	Together = 30 * time.Second

	// CountsFor is how long a fence counts at least, so that a drain which is repeated gets no fresh limit.
	CountsFor = 24 * time.Hour
)

// Evidence is what is known of a silent host whose power is on.
type Evidence struct {
	Host, Rack string

	RunningVMs int    // by the ledger
	Unseen     string // a guest that may use a network which no probe covers
	Down       bool   // an operator has declared it down, and may be at work on it
	CalledSafe bool   // by a maintenance, so its firmware may be being written

	RanOnlyOwnGuests bool // its last answer showed a running VM, and no guest that Ferry does not manage

	Answering, Silent int      // of the other hosts that should answer
	Companions        []string // those that fell silent Together with it, and may have power

	ReachedBy     string        // a machine that its kernel has answered
	OutOfReachFor time.Duration // since a probe last found its kernel, or could not be made
	Neighbour     bool          // a host of its rack, whose probes work, has failed to reach it
	Outsider      bool          // and so has a host of another rack
}

// CheckMayCut says why the host's VMs may still be serving somebody, or returns nil.
func (e Evidence) CheckMayCut(after time.Duration) error {
	switch {
	case e.ReachedBy != "":
		return fmt.Errorf("its kernel answers %s, so its VMs may be serving", e.ReachedBy)
	case e.Down || e.CalledSafe || e.RunningVMs == 0:
		return errors.New("it has power, and an operator may be at work on it")
	case !e.RanOnlyOwnGuests:
		return errors.New("it has power, and is not known to have been running VMs, and only those that Ferry manages")
	case e.Unseen != "":
		return fmt.Errorf("it has power, and %s may be serving through a link that Ferry cannot probe", e.Unseen)
	case e.Answering <= e.Silent:
		return fmt.Errorf("it has power, and only %d of %d other hosts answer, so the controller may be the one that is cut off", e.Answering, e.Answering+e.Silent)
	case !e.Neighbour:
		return fmt.Errorf("it has power, and no other host of %s could probe for it in every way, so the rack may only be cut off", e.Rack)
	case !e.Outsider:
		return fmt.Errorf("it has power, and no host outside %s could probe for it", e.Rack)
	case len(e.Companions) > 0:
		return fmt.Errorf("it has power, and fell silent together with %s, so the two may only be cut off, and still serve each other", e.Companions[0])
	case e.OutOfReachFor < after:
		return ErrTooSoon
	}
	return nil
}

// ErrTooSoon is the one obstacle that time alone can remove.
var ErrTooSoon = errors.New("its kernel has not been out of reach for long enough, so its link may only be flapping")

// Limits bound the fences that count.
type Limits struct{ Hosts, Cuts int }

// Count adds a fence to those that count, unless that would pass a limit. Each host counts once. A fence
// counts for a day, and for as long as its drain or rollout is live.
func Count(fences []fleet.Fence, next fleet.Fence, limits Limits, isLive func(order string) bool) ([]fleet.Fence, error) {
	fences = slices.DeleteFunc(slices.Clone(fences), func(f fleet.Fence) bool { return !isLive(f.For) && next.At.Sub(f.At) > CountsFor })
	if i := slices.IndexFunc(fences, func(f fleet.Fence) bool { return f.Host == next.Host }); i >= 0 {
		if next.Cut && fences[i].Off {
			return nil, errors.New("it has power again since Ferry fenced it, so an operator may be at work on it")
		}
		next.Cut = next.Cut || fences[i].Cut
		fences = slices.Delete(fences, i, i+1)
	}
	cuts := 0
	for _, f := range fences {
		if f.Cut {
			cuts++
		}
	}
	switch {
	case len(fences) >= limits.Hosts:
		return nil, fmt.Errorf("the limit of %d fenced hosts has been reached, which --fence-at-most sets", limits.Hosts)
	case next.Cut && cuts >= limits.Cuts:
		return nil, fmt.Errorf("the limit of %d hosts switched off has been reached, which --fence-at-most sets", limits.Cuts)
	}
	return append(fences, next), nil
}
