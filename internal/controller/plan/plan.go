// Package plan decides where VMs go and when they may use the links.
//
// Place finds each move a destination, Schedule shares the links among the
// moves of all jobs, and Admit plays that schedule in a simulator to say what
// a new job will cost or what stands in its way. The controller obeys the same
// Schedule that the simulator plays, so an estimate is of what will be done.
//
// No plan overfills a host, joins two VMs of a spread group, or sends a VM down
// a path too slow for its policy. The package does no I/O and reads no clock;
// whether a move is safe to finish is the agents' to decide.
package plan

import (
	"time"

	"github.com/tallowmere/ferry/internal/fleet"
	"github.com/tallowmere/ferry/internal/move/precopy"
)

// A Fleet is the hosts that can run VMs, by name.
type Fleet map[string]*Host

// A Host is one host and what it carries. A VM that is moving counts at its
// source alone.
type Host struct {
	fleet.Host
	Used   fleet.Bytes
	Groups map[string]int // how many VMs of each group

	In, Out fleet.Rate // of its link, what moves cannot have
	Silent  bool       // its agent does not answer
}

// Open reports whether the host takes VMs.
func (h *Host) Open() bool { return !h.Cordoned && !h.Down && !h.Silent }

// Welcomes reports whether the operator lets a move that has been admitted go to
// the host. A cordon that came later does not undo an order that named the place:
// the move goes there, and it is for the drain to take it further.
func (f Fleet) Welcomes(m *Move, host string) bool {
	switch h := f[host]; {
	case h == nil || h.Down:
		return false
	case !h.Cordoned || host == m.Within:
		return true
	}
	return m.Within != "" && f.Closed(m.Within)
}

// Closed reports whether the operator has closed every host of the place.
func (f Fleet) Closed(place string) bool {
	for _, h := range f {
		if In(h.Host, place) && !h.Cordoned && !h.Down {
			return false
		}
	}
	return true
}

// In reports whether the host is the named place, or stands in it. The empty
// name is the whole fleet.
func In(h fleet.Host, place string) bool { return place == "" || h.Name == place || h.Rack == place }

// A Job is what the moves of one request have in common.
type Job struct {
	Deadline time.Duration // from now
	Partial  bool          // it is worth doing in part
	Rank     int           // a lower rank has first call on the links; set by Rank
	Limit    fleet.Rate    // on all its moves together; zero for none
	Paused   bool          // it begins no more copies
}

// A Move is one VM that has to leave its host.
type Move struct {
	Job    *Job
	VM     fleet.Spec
	From   string
	Within string            // the host or rack that it must go to; empty for any
	Barred map[string]string // hosts that cannot run it, and why

	// Alone gives it the whole of its path, whatever its profile says.
	Alone bool
	// Held keeps it queued, with its room booked.
	Held bool

	// To is set by Place. It is empty if no host will do.
	To string

	// The rest is how far it has come.
	Stage Stage
	Share Share
	Sent  fleet.Bytes
	Left  fleet.Bytes // unsent or dirty, once it has begun to copy
	Lags  fleet.Rate  // what it achieves, if that is lastingly far below its share

	profile precopy.Profile
	costs   costs

	// wave is zero if To has room now. Otherwise moves of earlier waves have to
	// leave To first.
	wave int
}

// A Stage is how far a move has come.
type Stage int

// The stages, in order.
const (
	Queued  Stage = iota // nothing has been asked of its hosts
	Staging              // they are setting it up
	Ready                // it has sent nothing, and can begin at once
	Cold                 // its first pass, for which any rate will do
	Waiting              // for a share with which it can finish
	Hot                  // further passes, which must outrun the VM
	Handed               // it holds memory at both ends, and needs no link
)

// A Share is what a move may take of its path.
type Share struct {
	Rate   fleet.Rate // a cap; at zero the move waits
	Finish bool       // Rate is enough for its hot passes and its pause
}

// A Blocker is one reason to refuse.
type Blocker struct {
	Kind   Kind
	Move   *Move // nil if it concerns the whole job
	Reason string
	Detail string // the numbers behind it
	Cure   string
}

// A Kind groups blockers that have the same sort of cure.
type Kind string

// The kinds of blocker.
const (
	Deadline   Kind = "deadline"
	Room       Kind = "room"
	Spread     Kind = "spread"
	Policy     Kind = "policy"
	Hypervisor Kind = "hypervisor"
	Closed     Kind = "host"
)
